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

**Another reader** saw the test fail without the fix, and found that it did harm. With 10% lost at two of five nodes and 5% at a third, the trouble is that of most (I15), but the two were taken out in 11 runs of 40, and in none before.
The third's quiet links reach back to before the loss began, so its share seemed small. It now also counts as alike if its last few seconds say so, which can only spare nodes.
`a_node_that_loses_half_as_much_as_two_others_shares_their_trouble` allows 6 runs of those 40, and 1 is left. On 100 other seeds each, for 20 s:

| percent lost at the nodes of five | first fix | now |
| --- | --- | --- |
| 10, 10, 5: runs with a node out | 23 | 10 |
| 15, 15, 6: the same | 44 | 10 |
| 15, 15, 2: median and most seconds until both were out | 1.6, 2.6 | the same |
| 15, 15, 4: the same | 2.5, 11 | 2.5, 18 |

So that is only narrowed, and the rest is counted with bug 172. With 15, 15 and 4, the two also stayed in service in 2 of the first 40 runs. A margin of one standard deviation made that 4, and was not kept; it took no node out in the 40 runs at 10, 10 and 5.

**A third reader** looked for lossy nodes that this hides, with 30 other seeds for each of seven cases: two of five or three of seven lose 5 to 15%, and the others up to 2%. All went out, and no healthy one.
The median moved by 0.1 s at most. With 10, 10 and 2 the longest was 7.1 s, where it had been 5.8.
