# Bug 157: loss that begins on all links at once takes a node out

**How it showed.** Among the runs for [bug 136](bug-136-dead-among-starved.md), starved nodes that all lost 2% of their packets lost a node in 212 of 480. It needs no starvation.
On virtual time, 3 to 9 healthy nodes all began to lose packets. Within 15 s a node was taken out as lossy in so many of 80 runs:

| loss | 0.5% | 1% | 2% | 5% |
| --- | --- | --- | --- | --- |
| runs | 0 | 2 | 60 | 75 |

With five real processes and `lose 3 all port=nodes` for 11 s, it happened once in three times. No session ended. Trouble that most nodes share should take no node out (P8, G34).

**The cause.** A link's loss is counted over its last 128 datagrams, and a node is compared with the links between the others. The leader's links carry that many in 2 s,
and the others' in 10 s. So for some seconds the leader's links show the new loss, and the others' mostly the clean past. The leader steps down, and its successor takes it out.
Less often it is a follower.

**What was tried first.** None of it was enough. These are runs of 80, at 2% and at 5%:

| | 2% | 5% |
| --- | --- | --- |
| A node that doubts one link asks for more datagrams on all. | 35 | 53 |
| The others' mean loss counts as healthy, if it is above their median. | 46 | 71 |
| That, and three times as much for the leader. | 11 | 21 |
| All three. | 8 | 6 |

The first adds traffic where packets are being lost, and the others would hide a lossy node among slightly lossy ones. Those costs were not measured.
A whole fix must compare the same span of time on all links, and the reports did not say which span they cover.

**The fix.** Each report of a link also counts its datagrams and losses of the last 5 to 6 s. A node that the old rule finds lossy must also stand out in those counts: by twice the share of the rest,
and by more than chance explains, given how few datagrams the rest had. And a node that has lost 5 of 128 on one link asks for more datagrams on all, so that the rest soon have enough.

Runs of 240 that lost a node within 15 s, with 3, 5 and 9 nodes, and with seeds that had no part in choosing the constants:

| loss | 1% | 2% | 5% | 10% |
| --- | --- | --- | --- | --- |
| before | 8 | 159 | 214 | 205 |
| after | 0 | 0 | 1 | 2 |

**What remains.** Those three were taken out as lossy, and were not read one by one. Shared loss can by chance give the very counts that a lossy node gives, so no rule that decides in seconds brings this to nothing.
A higher `LOG_ODDS` would make it rarer, and the remedy slower.

**The cost.** Seconds until a node that really loses 5% is out, as the median and the longest of 80 runs. No healthy node went out in any.

| | 3 nodes, before | after | 5 nodes, before | after |
| --- | --- | --- | --- | --- |
| a follower, of what it sends | 3.8, 13.5 | 3.7, 12.6 | 2.6, 6.7 | 2.7, 6.2 |
| the same, and the others lose 0.5% | 3.5, 10.9 | 3.8, 15.7 | 2.6, 8.1 | 2.7, 6.5 |
| a follower, both ways | 2.7, 8.0 | 2.2, 4.9 | 2.2, 6.3 | 1.8, 3.4 |
| the leader, of what it sends | 1.4, 4.0 | 1.7, 5.3 | 1.0, 2.0 | 1.0, 2.1 |
| the leader, both ways | 1.1, 2.0 | 3.7, 5.3 | 0.9, 1.7 | 1.2, 1.8 |
| the same, and the others lose 0.5% | 1.1, 2.4 | 4.9, 9.7 | 0.9, 2.0 | 2.0, 3.5 |
| the leader, 15% both ways | 0.5, 0.8 | 1.6, 2.0 | 0.4, 0.6 | 0.6, 0.8 |

So a leader that loses both ways stays longer: its quick removal was this bug's guess, where it happened to be right. Every median is within the promised 3 s, or 7 s among three nodes.
With two such followers among 5 or 7, a healthy node went out in 16 of 60 runs before, and in none now.

A message between nodes has changed: each link in an `Ack` takes about 3 bytes more. While any node is lossy, in service or not, every link may carry a hello every 15 ms, where most had one every 80 ms.
All of this was measured on virtual time, and the run on real processes was not repeated.

**The tests.** `partial::loss_that_begins_on_all_links_at_once_takes_no_node_out`, in the cluster's tests, failed without the fix, and passes unchanged. `lossy_and_slow_nodes`, a table of the detector, has four more rows.

**Wrong guesses.** Starvation was blamed first. With it there are fewer removals, not more.

**Unequal shares of the processor** are another matter. With shares from a third to a thirty-first, 96 of 400 runs lost a node. In 35 it paused for 0.4 s or more, and most nodes did not:
that trouble is its own. The other 61 came as the throttling began. In those that were read, a node's first pause outlasted `dead_after_ms` before most had been seen late,
which looks like a death ([bug 96](bug-96-starved-majority.md)). Neither is counted as a break of G34.

**A second reader** compared the rule before and after on virtual time, with 4 or 12 seeds for each case: 3 to 16 nodes, leader or follower, either way or both, and for some sizes far zones, starved nodes, or others that lose 0.5 or 1%.
One node that loses 5% was always taken out. The slowest was a leader of three that loses both ways while the others lose 1%: 5.7 s as the median and 20 s at most, where it had been 1.3 and 3.2.
Several nodes that lose both ways could stay for good, which is [bug 171](bug-171-lossy-nodes-hid-each-other.md). With that mended, the fix should stay.
Sixteen idle nodes send 4,500 messages a second in all. With one lossy node that is now 10,200, where it was 5,000, and with all lossy 13,500, as before. It falls back after the heal. What that costs real processes was not measured.
On three real nodes, `owner-lossy` and `leader-lossy` of `half-broken` passed, once. They lose 40%, so they say little about 5%.

**What that left.** More remained than the first table shows. With batches on the log, five nodes lost one in 4 of 200 runs at 5%, and in 59 of 200 at 10%; before the fix it was 196 and 199. Seven lost one in 5 of 60 at 5%.
All but one of those went for bad links, not as lossy, presumably because losses in a row stalled a connection. Seven idle nodes at 2% lost one as lossy in 4 of 200.

## The second fix

A stalled link is given a second longer if most links between the other nodes lose over 2%. That covers three losses of one segment in a row. The rule for lossy nodes is also stricter, for [bug 172](bug-172-most-went-out-a-few-at-a-time.md).
These are runs of 200 in which one of five nodes went out within 15 s, on virtual time and fresh seeds, half of them under load:

| loss | before | now |
| --- | --- | --- |
| 10% | 20 | 0 |
| 20% | 98, and most nodes in 8 | 7, and never most |

With all runs under load it was none of 200 at 5%, none at 10%, and 4 at 20%. The simulator loses a segment three times at most, so real links will do somewhat worse.
`a_stall_where_all_links_lose_a_tenth_takes_no_node_out` has the runs at 10% of the old expected failure, and fails without the fix.

**The cost.** While all lose 5%, a node that loses all its large packets is out after 3.3 s as the median and 4.6 at most, where it was 2.0 and 2.7. That is beyond the promised 3 s, and is [bug 194](bug-194-shared-loss-delayed-a-remedy.md).
Without shared loss it takes as long as before, and so does a death with it.

**Tried and dropped.** Half a second more left 16 runs of 160 at 20%, where one second left 2. Two seconds left 1, and cost another second.

**Still open.** `heavy_loss_on_all_links_takes_no_node_out_by_chance` is expected to fail. It keeps its seed at 5%, and has four at 20%.

**A second reader** confirmed the gain on other seeds: of 60 loaded runs at 10 and 20%, five nodes lost one in 0 and 1, where it was 12 and 60, and three nodes in none, where it was 1 and 31.
The cost was larger for the leader's links than is said above. Bug 194 has that, and what its fix changes here.

**On real processes** heavy load makes it likelier than on virtual time. Five nodes lost one for bad links in 5 of 115 runs of 30 s, all at 5 to 7%, and in none of 80 under light load. [Bug 194](bug-194-shared-loss-delayed-a-remedy.md) has the runs.

**What is still open, in short.** When all links between nodes lose packets, a node can still be taken out by chance within 15 s: in under 1 run of 100 at 2 to 5%, and in 1 to 4 at 10 to 20%. Five real nodes under heavy load lost one in about 4 runs of 100 of 30 s each, at 5 to 7%.

**A second reader** has since found that what is left [is a limit](../../checked-limits.md).
