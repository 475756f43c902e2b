# Bug 194: shared loss delayed the remedy for lost large packets

**How it showed.** As a cost of the second fix of [bug 157](bug-157-shared-loss.md), on virtual time. A remedy is promised within 3 s. These are seconds until a node was out,
as median and most of 24 runs, among five loaded nodes that all lose 5%:

| what loses large packets | before that fix | with it | now |
| --- | --- | --- | --- |
| a follower, of what it sends | 1.8, 2.5 | 2.8, 3.9 | 2.0, 2.8 |
| a follower, of what it is sent | 1.7, 2.4 | 2.8, 3.5 | 2.0, 2.8 |
| the leader | 2.0, 2.5 | 3.7, 5.3 | 2.1, 2.8 |
| one link of the leader | 1.9, 2.1 | 3.9, 5.1 | 3.9, 4.4 |
| the same among three nodes | 3.9, 4.3 | 5.9, 6.3 | 5.9, 6.3 |

**The cause.** Where the others lost over 2%, every stalled link was given a second more, in case it was chance. A leader's was given it twice: before it stepped down, and by the next leader.

**The fix.** Chance seldom stalls two links of one node at once. If two have stalled for the usual time, the second is given only where the others lose over an eighth.

**The cost.** With 14% of shared loss and no other fault, one of five nodes went out in 3 runs of 80. It was none without this fix, and 50 before that of bug 157. One of seven at 10% did in 3, 1 and 43.
Five nodes at 5, 10 and 20% did as without it. Beside the faulty node a healthy one went out in 6 runs of about 350, at 3 to 10%, against 2 and 8.

**The test.** `partial::shared_loss_does_not_keep_a_node_that_loses_its_large_packets_for_over_3_s`, in the cluster's tests. On real processes `half-broken` passed with the parts `follower-large` and `between-zones`, once each, but shared loss was not run there.

**Tried and dropped.** To count a second link as soon as it has stalled took a node out in 33 runs of 60 at 20%, where it is 1. To do without the limit of an eighth did in 11.

**Still open.** A single link, which looks just like chance; a whole node where all lose over an eighth; and 3 runs of about 330 with a whole node at 10% or among three, which took up to 3.2 s.
The wait stays, because without it shared loss alone takes out healthy nodes, in 28 runs of 80 at 10%. `shared_loss_does_not_keep_one_link_that_loses_large_packets_for_over_3_s` is expected to fail.

The fix has only been read by somebody else, who did not try to break it with a test.
