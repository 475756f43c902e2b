# Bug 1252: late costs sent clients to a dead PE

**Who found it.** A tester of the connectors. Release 0.2.0 does not have it.

**How it showed.** After a cluster restart, a client's kept path was replaced for 5 s by one with an unreachable next hop.

**The cause.** The first vote left out every producer without End-of-RIB. Only restarting ones were meant. And after 15 s routes go out without costs (`LATE=1`), as the producer may be dead, and P3 then allows no longer a wait.

**The fix.** The vote awaits the costs of each producer whose table counts as whole. Beyond that, the saved costs of [bug 1339](bug-1339-partial-costs-replace-kept-routes.md) apply, and a path whose tracked next hop they lack loses to all others.

**The test.** `routes_wait_for_the_costs_of_a_producer_that_owes_no_end_of_rib`, `bug_1252_a_next_hop_that_restored_costs_lack_is_the_last_resort`, and the case `late_costs_send_clients_to_a_dead_pe`.

**The cost.** With such a producer, routes wait 10 s in place of 5. A PE that has come up during the outage is the last resort until its producer is back.

**Not chosen.** To make such a next hop unusable. PEs may lose power before the cluster does, and the saved costs would then withhold the only routes of living ones.
