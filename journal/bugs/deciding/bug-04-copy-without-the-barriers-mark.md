# Bug 4: a copy of the Loc-RIB forgot what awaited the barrier

**How it showed.** A node restarted while an ended feed was swept out. Afterwards clients kept routes that had become hidden from them,
for good, in a cluster that said it was settled (`testing/cases/restart_in_sweep.py`).

**Cause.** For each shard a table notes the last index that announced a route. Until the shard's owner reports that this has passed the withdraw
barrier, deferred withdrawals of the whole family wait. A copy worked the mark out from its entries, and so missed a route that had been announced and
withdrawn. When that node came to own the shard it saw nothing to report, and the others waited for ever.

**Fix.** Each piece of a copy carries the mark. We went through the table's other fields. The horizon comes with the snapshot. Depths, versions,
the highest path id, `changed`, `forgotten`, and what has passed are in the piece. The history is left out on purpose, and the rest is local upkeep.

**Test.** `a_copy_awaits_the_barrier_for_a_route_that_has_been_withdrawn_since`. The story `a_loc_rib_that_is_copied_during_a_sweep_holds_no_withdrawal_back`
gives the simulator the moment, but its sweeps are too short to show this bug.

**Cost.** Eight bytes in each piece, for each family. That changes the protocol.

**A second reader** reran the case with the new sweep of tombstones in place, and read how the two meet in a piece. Nothing came of it.
