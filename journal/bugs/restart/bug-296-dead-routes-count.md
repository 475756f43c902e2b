# Bug 296: stale routes counted towards `max_prefixes` after their withdrawal

**Who found it.** A tester of graceful restart.

**How it showed.** A peer at its limit ended a refresh without its routes, waited until clients had lost them, and announced one more. It was held down (`withdrawn_stale_routes_count`).

**The cause.** Dead routes counted until they were purged, a tick or two later. Only a new owner let them off, by a walk.

**The fix.** An Adj-RIB-In counts its routes by epoch (`adj_in/census.rs`), so a marker takes the dead ones off at once, on any owner. The walk and its allowance are gone.
While a peer has more dead routes than its limit, no more of its input is acknowledged. If what was acknowledged before takes it to four times its limit and 4,096 more, it is closed.
 The bytes of dead routes, and their number to one prefix, still count towards the far higher limits on those until the purge.

**The test.** `dead_routes_stop_counting_at_their_marker_and_without_a_walk`. Four tests of the walk are replaced, each by a stricter one: the verdict takes one slice and not many, a peer that revives
dead routes is ended at once and not at the next purge, a flap at the limit costs no walk and not one, and no input is acknowledged ahead of a purge that is outrun. `a_peer_that_ends_table_after_table_in_one_burst_is_closed` is new.

**The cost.** One look-up in a map of a few entries for each route that changes.

**What is left.** Input that has waited, as in a node's pause, is acknowledged as one burst. A peer that replaces nearly its whole limit by markers every 10 ms is then closed, and not only slowed (`slowed_peer_is_closed`).

**Wrong guesses.** That it was enough to put a purge that is due before more input. Until the checkpoint none is due, and a peer made a node hold a hundred times its limit (`markers_pass_max_prefixes`).
