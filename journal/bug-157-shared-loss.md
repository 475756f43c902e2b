# Open: bug 157, loss that begins on all links at once takes a node out

**How it showed.** Among the runs for [bug 136](bug-136-dead-among-starved.md), starved nodes that all lost 2% of their packets lost a node in 212 of 480. It needs no starvation.
On virtual time, 3 to 9 healthy nodes all began to lose packets. Within 15 s a node was taken out as lossy in so many of 80 runs:

| loss | 0.5% | 1% | 2% | 5% |
| --- | --- | --- | --- | --- |
| runs | 0 | 2 | 60 | 75 |

With five real processes and `lose 3 all port=nodes` for 11 s, it happened once in three times. No session ended. Trouble that most nodes share should take no node out (P8, G34).

**The cause.** A link's loss is counted over its last 128 datagrams, and a node is compared with the links between the others. The leader's links carry that many in 2 s,
and the others' in 10 s. So for some seconds the leader's links show the new loss, and the others' mostly the clean past. The leader steps down, and its successor takes it out.
Less often it is a follower.

**What was tried.** None of it is enough, so none was kept. These are runs of 80, at 2% and at 5%:

| | 2% | 5% |
| --- | --- | --- |
| A node that doubts one link asks for more datagrams on all. | 35 | 53 |
| The others' mean loss counts as healthy, if it is above their median. | 46 | 71 |
| That, and three times as much for the leader. | 11 | 21 |
| All three. | 8 | 6 |

The first adds traffic where packets are being lost, and the others would hide a lossy node among slightly lossy ones. Those costs were not measured.
A whole fix must compare the same span of time on all links, and the reports do not say which span they cover.

**The test.** `partial::loss_that_begins_on_all_links_at_once_takes_no_node_out`, in the cluster's tests, is expected to fail.

**Wrong guesses.** Starvation was blamed first. With it there are fewer removals, not more.

**Unequal shares of the processor** are another matter. With shares from a third to a thirty-first, 96 of 400 runs lost a node. In 35 it paused for 0.4 s or more, and most nodes did not:
that trouble is its own. The other 61 came as the throttling began. In those that were read, a node's first pause outlasted `dead_after_ms` before most had been seen late,
which looks like a death ([bug 96](bug-96-starved-majority.md)). Neither is counted as a break of G34.
