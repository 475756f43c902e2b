# Bug 100: a node took silence to mean that no client was behind

**How it showed.** It was a doubt about [bug 22](../memory/bug-22-stalled-client-closes-source.md), and only a unit test has shown it. A node in service heard nothing from the holders of a stalled session,
and swept 990 of the 1,000 tombstones that its client needed, without noting that it had left anybody out. If one of those routes then flaps while the owner takes the client past the gap, and that node takes
the session over, it has neither the tombstone nor a reason to refuse the cursor. The client keeps the route for good.

**Cause.** A node reported only when it had sessions that were behind, and a report counted for 3 s.

**Fix.** Every node reports once a second, and says up to which index its report is complete. A sweep goes no further than all nodes in service have said, and their last reports stand until the next.
So a late or lost report now only keeps tombstones longer. For nodes that are out of service, see [bug 110](../deciding/bug-110-sweep-while-away.md).

**Test.** `a_node_keeps_the_tombstones_of_clients_whose_holders_it_does_not_hear`, in `node/src/memory/tests.rs`.

**Cost.** The protocol changes: `Feed::Laggards` has one more index, and is also sent when idle. A process that has just started holds all sweeps up for its first 5 s.

**Wrong guess.** To note at every sweep that somebody may have been left out is safe too, and is one line. But then each takeover by a node that is short would end the sessions of slow clients.

**A second reader** found the same stale route with no report lost. The owner's pass leaves a withdrawal out because its route has flapped, and reports the cursor beyond it. A node whose Loc-RIB
has yet to get that flap believes the report, and forgets the tombstone. The flap then makes a new entry, which the client seems not to hold. Only unit tests have shown it.

So a report now says how far its sessions' passes have looked, and waits until the table has come as far (`a_node_that_is_behind_the_log_keeps_the_tombstones_that_a_pass_may_have_left_out`).
That costs one more index in `Feed::Laggards`, and a node that is behind sweeps later.

**A third reader** found that a report which the table never reaches blocked all later ones of that node, and so every sweep. That takes a report from a longer log, still in the inbox when a node leaves its cluster.
One that has looked no further now displaces it (`a_report_that_the_table_never_reaches_holds_up_no_sweep`). Only that test has shown it.

The model of sweeps left peers out without noting that, and one seed in 3,000 (1498, later 1410) ended with a stale route. A node notes it whenever it has given a reader up or sweeps beyond a report,
under the same lock that begins the sweep, and a copy of its table inherits the note. A cursor that it had served before needs none, as the table had by then seen every flap that was left out.
The model now notes it too, and accepts a refusal for that reason. As refusals could hide something, `sweeps_that_know_what_every_peer_holds_leave_no_stale_route` sweeps without any such note. Both ended right for 3,000 seeds.

Seed 138 of the model of VPN routes passed the budget for chunks by 6%. Room was made once for a pull, in which each of three families then encoded for a crowd of groups. That took 12 kB, and the reserve
in tests is 8 kB. The real reserve is 20 MiB, for about 1 MiB a family. Room is now made before each family.
