# Bug 1252: late costs sent clients to a dead PE

**Who found it.** A tester of the connectors. Release 0.2.0 does not have it.

**How it showed.** After a cluster restart, a client's kept path was replaced for 5 s by one with an unreachable next hop.

**The cause.** The first vote left out every producer without End-of-RIB. Only restarting ones were meant.

**The fix.** In part: it awaits the costs of each producer whose table counts as whole. If costs take over 15 s, routes still go out without them (`LATE=1`). That producer may be dead, and P3 then allows no longer a wait.

**The test.** `routes_wait_for_the_costs_of_a_producer_that_owes_no_end_of_rib`, and the case `late_costs_send_clients_to_a_dead_pe`.

**The cost.** With such a producer, routes wait 10 s in place of 5.
