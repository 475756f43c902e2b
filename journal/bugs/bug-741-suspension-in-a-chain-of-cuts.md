# Bug 741: a node that is suspended for one cut loses its sessions to further cuts

Open, and rarer than it was. In `chain_of_cuts_stalls_all.py` four links among five nodes fail within 0.2 s, and 3 of 12 sessions time out. That breaks P1. No route is wrong. f675947c passed six runs of six.

**The cause.** The leader n2 loses its link to n3, and [suspends](../suspension.md) it. The slots that n1, n2 and n3 hold go on without n3, which is then no whole copy.
The other cuts leave n0, n3 and n4 as the only connected majority, so n1 and n2 are taken out, with the last whole copies. n3 reaches neither of them.

A node that another has heard within 35 ms is not suspended. But under a light load followers hear each other only through hellos, every 80 ms.

| a follower that misses a heartbeat | runs that failed |
| --- | --- |
| does nothing | 4 of 10 |
| greets all nodes every 20 ms, after 35 ms of a busy leader's silence | 1 of 20 |
| does so after 30 ms, under any leader. One seed of bug 194's test of shared loss then fails. | 3 of 45 |
| **does so after 30 ms, under a busy leader** | 1 of 20 |

All ran on crowded cores.

**What is left.** In each failure whose log we read, n3 was still suspended. Why is not proven. If a cut takes effect towards the leader first, the follower misses no heartbeat in time.
The way out is probably for the leader to have the other followers ask the suspect, and to wait for that round trip. That lengthens every suspension, so it needs timing between sites.

**Test.** `a_node_that_only_loses_its_link_to_the_leader_is_not_suspended` guards the part that is mended. The case is listed as open.
