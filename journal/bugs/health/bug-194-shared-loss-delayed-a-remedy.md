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

**What that left.** A single link, which looks just like chance; a whole node where all lose over an eighth; and 3 runs of about 330 with a whole node at 10% or among three, which took up to 3.2 s.
The wait stays, because without it shared loss alone takes out healthy nodes, in 28 runs of 80 at 10%.

**A second reader** tried to break it on other seeds, with the leader or a follower that loses the log's packets either way, and all losing 5%. Of 450 runs among five nodes none took over 2.8 s, and a healthy node went out too in 3.
Of 96 among three, one took 3.05 s. The claims above hold.

## The second fix

**The cause.** The next leader gave a single link its second again. And where most links had lately lost a datagram, which among three nodes is nearly always, two seconds more were added for flaky links.

**The fix.** It applies only while the links beside each end lose at least 1.5%, and all lose at most 7% on average. A stall that a leader finds on a link of one that has just stepped down then needs 0.16 s more, and no longer 1.32.
And flaky links give a stall the one second for chance, and no more. Neither holds for 5 s after an outage, when connections wait out long timeouts. No message has changed.

Seconds until a node was out, as median and most of 200 runs on virtual time, with 3 or 5% of shared loss. One link of the leader loses large packets, inwards or both ways:

| | before | now | runs over 3 s |
| --- | --- | --- | --- |
| five nodes | 3.9, 5.4 | 2.7, 3.2 | 185, now 8 |
| three nodes | 5.8, 7.7 | 2.7, 3.5 | 190, now 19 |

**The cost.** These are the runs in which a healthy node went out, with the same seeds:

| | runs | before | now |
| --- | --- | --- | --- |
| three or five nodes all lose 3, 5, 7 or 10% for 15 s | 2,800 | 6 | 6 |
| five lose 5%, and one loses all large packets | 450 | 3 | 4 |
| all lose 4%, and all links are out for 0.3 to 2.8 s | 240 | 1 | 1 |
| the leader loses 15%, and the others up to 3% | 300 | 0 | 0 |
| all lose 5%, and a segment can be lost six times in a row, not three | 400 | 2 | **11** |

The last row is the price of the promised time: four losses in a row stall a connection for 3 s, and the two leaders together used to outwait that. It is harsher than TCP, as each loss there waits for a timeout.

**The tests.** `shared_loss_does_not_keep_one_link_that_loses_large_packets_for_over_3_s` now passes unchanged. `nor_does_it_among_three_nodes` fails without the fix too, and `a_stall_beside_shared_loss`, a table of the detector, has its limits.

**Tried and dropped.** With no upper limit to the loss and no wait by the next leader, one of five nodes went out in 9, 42 and 82 runs of 300 at 10, 14 and 20%, where it is 2, 14 and 21.
To excuse a link whose marks still come back left most of that. With the limit but without the 0.16 s, under 1 run of 50 took over 3 s, but three nodes at 5% lost one in 2 runs of 250, where it was none.

**Still open.** The runs over 3 s in the table, since the election and the commit lose packets too. At 1 or 2%, and at 7%, the fix applies only part of the time: up to 4.3 and 5 s. And beyond that, where chance stalls links for nearly as long as is promised: 4 to 8 s.
`nor_does_it_where_all_links_lose_a_tenth` is expected to fail.

**A second reader** ran the second fix on real processes with CUBIC, before and after side by side on the same four cores. All links lost 2 to 7%, mostly 5 to 7, for 30 s a run. No session ended, and no table was wrong.

| | before | now |
| --- | --- | --- |
| 6 or 60 updates of 1 KB a second, three or five nodes: runs with a node out | 0 of 110 | 0 of 110 |
| up to 1,500 or 4,000 a second, three nodes | 0 of 44 | 0 of 44 |
| the same, five nodes | 2 of 57 | 3 of 58 |
| those two rows: a leader stepped down, and no node went out | 1 | 2 |
| all lose 3 or 5%, and a link of the leader all large packets: remedies over 3 s | 20 of 41, up to 6.4 s | 0 of 41, up to 2.99 s |

No healthy node went out after a leader had stepped down, which is where the wait was cut most. So the fix stays, though so few events cannot rule out that it doubles them.
The name of the leader that stepped down is forgotten as soon as any leader is heard, and it counts only for stalls that the next finds in its first 160 ms. It does not say why that leader stepped down.
On virtual time a slow leader went out while all lost 6%, and in half of the runs was then restarted. No other node went out in 250 runs, before or now.

**What is still open, in short.** While all links between nodes lose 1 to 7%, a single link that loses all large packets is now and then remedied after more than 3 s: up to 3.5 s at 3 to 5%, and up to 5 s otherwise. Where they lose more it takes 4 to 8 s. A whole node that loses them can take 3.2 s, and longer if all lose over an eighth.

**How often it is still late.** Among three nodes that all lose 3%, the remedy takes over 3 s in 12 runs of 300, and 4.05 s at most. With [suspension](../../suspension.md) it is 13, and the mean is 2.55 s
either way. Ten fixed seeds had hidden that, and failed with any change in the size of a message, so that test now bounds the share of late runs in a hundred. Among five nodes that lose 5%, it is one or two runs in 200.

**A second reader** has since found that what is left [is a limit](../../checked-limits.md).
