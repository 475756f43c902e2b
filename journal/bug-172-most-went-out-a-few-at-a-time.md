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

**Still open.** The rule for a single node is as it was. With four of seven lossy it took a node out in 5 runs of 40, twice a healthy one. With three of seven it once took out a fourth that lost only 1%.
All of these came before the fix of bug 171 too. No fix was tried. `loss_both_ways_at_four_of_seven_takes_no_node_out` is expected to fail.

**The test.** `partial::most_nodes_are_not_taken_out_a_few_at_a_time`, in the cluster's tests, fails without the fix. It was not run on real processes.

**Wrong guesses.** To doubt only the next in rank: the ranking is too noisy. To doubt only where one more would be most: five of nine still went out in 8 runs of 20. A factor of 3 let one more run in 20 through.

**A second reader** only read the fix. It adds a condition to the rule of bug 171, so it cannot take out a node that that rule would have kept.
