# Bug 179: the order of a node's gateways split its rack

**How it showed.** By reading, and then in a test of the probes. A node sends through the first of its two routers, so an operator may well list them in another order on each node of a rack.
With four nodes in three racks, the rack of two then went deaf. Both healthy racks found their own ways `Down`, which is worse than the deaf rack's `NoIngress`. By the failure detector's rules, all packets and sessions would go to the deaf rack. That was not run.

**Cause.** Nodes shared a rack only if their lists of gateways were equal. So one rack gave two witnesses against the others. Its trial would also have withdrawn only some of its nodes.

**Fix.** Nodes share a rack if they have the same zone, and one names all the other's routers, in any order.

**Test.** `a_rack_is_one_witness_whichever_of_its_routers_each_node_names_first`.

**Cost.** None. Nodes of one rack that name different routers still count as different racks, as a zone may hold several. [The page](../../../docs/routed.md#the-nodes) now says what makes a rack.

**A second reader** found that the order of the nodes still mattered. If one named the first router, the next both and a third only the second, the rack was split again.
Now a node that names both joins the others (`a_node_that_names_both_routers_joins_those_that_name_one_each`, which failed before).

Another tried all 1,296 ways for four nodes to name one of six lists of routers, each in three orders, and found nothing (`neither_the_order_of_the_nodes_nor_that_of_their_routers_changes_the_racks`).
