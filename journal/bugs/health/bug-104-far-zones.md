# Open: bug 104, beyond the distance that the default timers are for, a cut takes longer than half a second

**How it shows.** On virtual time, 3 to 16 nodes in three zones had the ways between zones cut in eight patterns. These are the longest times until one side was out.
No session ends. `zones_100_ms_apart_lose_the_leaders_within_half_a_second` shows it.

| round trip between zones | 0 to 40 ms | 50 ms | 60 ms | 100 ms |
| --- | --- | --- | --- | --- |
| ms | 478 | 516 | 634 | 816 |

**What is promised.** P8's half second is for the default settings. [Those are for](../../../docs/configuration.md#cluster) round trips of up to a tenth of `dead_after_ms`, which is 16 ms,
and [for one site](../../../docs/deployment.md). Both were so at e0e26f4. `kestrel-sites` has 20 ms.

**What was mended.** At 16 to 50 ms, a split vote could make it 0.6 to 0.7 s. That was [a hole in the fix of bug 103](bug-103-cut-timed-afresh.md). Half a second now holds for two and a half times the distance that is promised.

**Why it is hard at 100 ms.** Let the leader's zone become deaf. Answers that were on their way arrive for another 50 ms. No node may be judged on less than the 160 ms
of `dead_after_ms`. The others hear of it 50 ms later. A vote takes 100 ms, the removal's commit 100, and the word of that 50. That is 510 ms, without the pre-vote and the wait for the first reports,
which keep a cut-off node from deposing a leader and a new leader from blaming the wrong end.

**What is left** is 50 to 100 ms. Up to 90, dropping those two might do. It was not tried. At 60 ms, two runs of 480 lost further nodes, which the table leaves out.
In the one that was traced, the smaller zone that remained counted as slow, by P8's rule for 53 ms.

**A second reader** checked the sum on paper, and ran nothing. This page said that half a second cannot hold at 100 ms, which the sum does not prove. It has the vote begin after the 160 ms, but only a removal must wait for those:
a busy leader is already replaced after 48 ms. And the expected failure cuts another way. There one zone is deaf to the leader's, and could be taken out with no election, after 410 ms by the same reckoning.
So a fix may be possible, and none was tried. That the default timers are for 16 ms is so in the documents.

## An attempt, which failed

Both of that reader's ways were built. The first blames the far end of a cut between two zones, so that no election is needed, and gives it the leader's head start.
The second lets a successor that has heard the leader step down ask for votes with no pre-vote. These are the longest times in ms of 12 runs each, with 3 to 9 nodes on virtual time, at a round trip of 60 ms and of 100:

| what is cut | as it is | no election | no pre-vote | both |
| --- | --- | --- | --- | --- |
| from the leader's zone to another | 534, 754 | 514, 736 | 490, 654 | 450, 636 |
| the other way | 482, 684 | 482, 684 | 520, 622 | 442, 584 |
| all ways into the leader's zone | 488, 688 | 488, 688 | 488, 688 | 488, 688 |
| all ways out of it | 436, 618 | 436, 618 | 436, 618 | 436, 618 |
| between the other two | 482, 572 | 436, 562 | 482, 572 | 436, 562 |

Together they keep the half second at 60 ms, and for no cut at 100. Where the leader's whole zone is at fault they change nothing. The first may also take out the larger side, and the second gives up what keeps a vote from being split.
That is too much to pay for 10 ms more of distance, so neither was kept.

In the last row, 3 runs of 12 ended with other nodes out than just one side, at either distance and with the code as it is. They were not traced. The rule for slow nodes, as above, would explain them.

**What is still open, in short.** With zones 50 to 100 ms apart, where the default timers are meant for 16, a cut between them can take up to 0.8 s to remedy, not 0.5 s.
