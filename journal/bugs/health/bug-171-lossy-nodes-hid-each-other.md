# Bug 171: nodes that lost packets both ways hid each other

**How it showed.** In a second reading of [bug 157](bug-157-shared-loss.md), whose fix caused it, on virtual time. Several nodes lost 5% both ways. These are the median seconds until all were out, of 12 runs that ended after 40 s:

| | before that fix | with it | now |
| --- | --- | --- | --- |
| the leader and one more, of 5 | 3.0 | 10.6 | 2.4 |
| the same, and the others lose 1% | 2.4 | never, in 10 | 4.2 |
| a zone of 2, of 6 | 1.6 | 6.2 | 2.2 |
| the leader and two more, of 7 | 2.9 | never, in 10 | 2.6 |

**The cause.** A node is compared with the links between all the others, and another such node is an end of up to half of those, or two of them of more. So none stood out.
The old rule seems to have caught them by the same early guess that was bug 157. This follows from the rule and from the fix; the counts were not printed.

**The fix.** The two lossiest nodes, then three, and so on below half, are each compared with the rest alone. They are lossy if every one of them stands out, by the same rule as a single node.

**The cost.** While any link is not clean, the leader makes a few more comparisons at each heartbeat, which was not timed. Shared loss of 2 to 5% took a node out as often as without it, in 7 of 700 runs.
No healthy node went out in the runs with several lossy ones. Three of seven that lose 30% both ways take 5.6 s, and took 4.4 before the fix of bug 157.

**The test.** `partial::nodes_that_lose_5_percent_both_ways_do_not_hide_each_other`, in the cluster's tests, fails without the fix. On five real nodes, `leader-lossy` of `half-broken` passed with it, once; that has one lossy node.

**Wrong guesses.** None.

**A second reader** ran twelve patterns of loss among five to nine nodes, on 20 fresh seeds each and on virtual time only: the fix took no healthy node out, but it took out four of seven, which is
[bug 172](bug-172-most-went-out-a-few-at-a-time.md). The figures above are from before that was mended.
