# Bug 172: most nodes were taken out for loss, a few at a time

**How it showed.** In a second reading of [bug 171](bug-171-lossy-nodes-hid-each-other.md), whose fix made it common, on virtual time. Four of seven nodes, or five of nine, lost 5% both ways, and all of them were taken out, against I15.
These are 40 runs of 20 s each, on other seeds than those by which the fix was chosen:

| | before the fix of bug 171 | with it | now |
| --- | --- | --- | --- |
| 4 of 7: runs in which most were out | 1 | 38 | 1 |
| 4 of 7: runs in which any was out | 5 | 38 | 5 |
| 2 of 5: median and longest seconds until both were out | 4.0, never | 2.4, 3.4 | 2.4, 3.4 |
| 3 of 7, and the others lose 1%: the same | 4.4, 15.2 | 4.0, 7.8 | 4.0, 14.8 |
| 3 of 6: runs in which all three were out | 7 | 40 | 8 |

**The cause.** The worst few stood out beside a rest that still held a lossy node. Once they were out, that one was no longer one of most.

**The fix.** The few count only if none of the rest loses over 1.5 times what is healthy among the rest.

**The cost.** The last two rows: exactly half of the nodes hide each other again, and loss among the rest can delay a removal.

**What that left.** The rule for a single node was as before. With four of seven lossy it took a node out in 5 runs of 40, twice a healthy one. With three of seven it once took out a fourth that lost only 1%.
All of these came before the fix of bug 171 too.

**The test.** `partial::most_nodes_are_not_taken_out_a_few_at_a_time`, in the cluster's tests, fails without the fix. It was not run on real processes.

**Wrong guesses.** To doubt only the next in rank: the ranking is too noisy. To doubt only where one more would be most: five of nine still went out in 8 runs of 20. A factor of 3 let one more run in 20 through.

**A second reader** only read the fix. It adds a condition to the rule of bug 171, so it cannot take out a node that that rule would have kept.
Another ran it, and found that it keeps too many: [bug 191](bug-191-slight-loss-hid-heavy-loss.md).

## The second fix

**The cause.** The healthy nodes went out for stalled links, which is [bug 157](bug-157-shared-loss.md). The lossy ones went 1.5 to 2.2 s after the loss began, presumably because
links that ask for more datagrams early have more of their last seconds' count from after that. Once one was out, the others were no longer most.

**The fix.** Nodes that are out as lossy, and still answer, count towards "most". And a node must have lately lost three times the others' share, not twice, with a `LOG_ODDS` of 11, not 9.
These figures include the fixes of 157 and 191. They are from virtual time, half of the runs under load, and on seeds that had no part in the choice:

| 5% both ways, 200 runs | before: any out, a healthy one, most | now |
| --- | --- | --- |
| 4 of 7, for 20 s | 26, 4, 8 | 4, 0, 0 |
| 3 of 5, for 20 s | 7, 1, 0 | 2, 0, 0 |
| 5 of 9, for 6 s | 41, 0, 17 | 8, 0, 1 |

**The cost.** Seconds until all that lose 5% were out, as median and most of 60 runs. No healthy node went out.

| | before | now |
| --- | --- | --- |
| 1 of 3, of what it sends | 2.0, 7.7 | 2.3, 7.7 |
| 1 of 3 both ways, and the others lose 1% | 4.3, 12.7 | 4.5, 21.7 |
| 1 of 5, of what it sends | 1.7, 6.4 | 1.7, 6.4 |
| 2 of 5 both ways | 2.5, 4.3 | 2.5, 4.3 |
| 3 of 7 both ways | 3.0, 4.3 | 3.1, 4.8 |
| the same, and the others lose 1% | 3.8, 8.8 | 4.3, 14.3 |
| 3 of 6 both ways: runs in which all were out in 20 s | 9 | 2 |

And while two of five are out as lossy, a third that begins to lose stays in service.

**The tests.** `loss_both_ways_at_four_of_seven_takes_no_node_out` passes unchanged, `most_nodes_are_not_taken_out_a_few_at_a_time` no longer skips a seed, and `lossy_and_slow_nodes` has two more rows.

**What was tried and dropped.** As four of seven began to lose, one went out in 27 runs of 300. Counting the last 4 or 3 s in place of 6 made that 16 or 13. Comparing with the links between followers too made it 6,
and a factor of 4 about as few, but both were slower where the others lose a little.

**Still open.** The last column of the first table, and exactly half of the nodes. In the run that lost most, one went for a stalled link, and so was not counted. `loss_at_four_of_seven_takes_none_out_by_chance` is expected to fail.
To weigh all links by the same seconds, reports would have to count each second by itself. That was not tried.

**A second reader** made one node lossy both ways in seven settings, 32 runs each, half of them on the leader. A healthy node went out in 6 runs, where it was 13. Removals are later:

| median seconds, and runs with none in 20 s | before | now |
| --- | --- | --- |
| 1 of 3 loses 5% | 2.9, 0 | 3.7, 0 |
| 1 of 4 does | 1.8, 0 | 2.0, 0 |
| 1 of 5 loses 15%, and the others 5% | 7.4, 9 | 16.7, 14 |
| 2 of 5 are out as lossy, and a third loses 15% | 0.9, 2 | none, 30 |
| or 40% | 0.6, 0 | 2.9, 1 |

The first two keep the promised times. In the others most nodes lose packets, for which I15 asks that none goes.

**What is still open, in short.** When just over half of the nodes lose 5% both ways, some of those are taken out as the loss begins, in 1 to 4 runs of 100. In 1 run of 600 it was most nodes. If two of five lose twice as much as a third, one or both go out in 10 runs of 100. When exactly half do, they mostly stay in service.
