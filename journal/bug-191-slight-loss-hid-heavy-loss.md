# Bug 191: a slightly lossy node hid very lossy ones

**How it showed.** In a second reading of [bug 172](bug-172-most-went-out-a-few-at-a-time.md), on virtual time. Two of five nodes lost 15% both ways, and a third a little. Runs of 60, of up to 30 s:

| the third loses | before: median and most seconds until both were out | runs in which another went out | now |
| --- | --- | --- | --- |
| 2% | 1.3, 27 | 4 | 1.5, 3.0, and none |
| 4% | 18, and never in 18 | 41 | 2.4, 9.7, and none |

The last column includes the second fixes of bugs 157 and 172, which without this one left both in service more often.

**The cause.** The first fix of bug 172 spares the worst few if any of the rest loses over 0.75%, however much more they lose.

**The fix.** That node must also lose over a third of what the least lossy of the few does.

**The cost.** With four of seven lossy, one went out in 2 runs of 200, and in 1 without this. With three of five and five of nine there was no difference.

**The test.** `partial::a_node_that_loses_a_little_does_not_hide_two_that_lose_much`, in the cluster's tests. It was not run on real processes.

**Wrong guesses.** A quarter in place of a third left the second row at 25 s.

**A second reader** read the fix, and ran it only as part of [the runs for bug 172](bug-172-most-went-out-a-few-at-a-time.md#the-second-fix), which took out fewer healthy nodes than before.
