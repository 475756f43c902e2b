# Bug 432: a file that removes one node and adds another in a new zone passes the memory check

**Who found it.** A tester of the operator's tools.

**How it showed.** Eight nodes in two zones were 41% full of long attributes, and one was dead. One `apply --remove-nodes` put a node of a third zone in its place. That got a copy of every session, and two or three idle feeds were closed (P7).

**The cause.** The log judges a change that removes a node only as a removal, in which the added one is taken not to run.

**The fix.** That of [bug 419](../maintenance/bug-419-zones-set-while-a-node-is-away.md), which asks about every node that does not run yet, whatever else the change does.

**The test.** `any_node_of_a_new_zone_may_be_the_first_to_start`, and the case `swap_into_a_new_zone_closes_feeds`.

**The cost.** As there.
