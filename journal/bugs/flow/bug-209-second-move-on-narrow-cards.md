# Open: bug 209, a move after a long flood on narrow cards ends a session with our hold timer

**How it showed.** While measuring [bug 207](bug-207-restart-on-fallen-cards.md). 160 peers with a hold time of 3 s flood three nodes whose cards have fallen to 8 Mbit/s. One node is restarted, and 16 s later another.
In two runs of seven, one and five peers got our "hold timer expired" (P1). With the change that was tried for bug 207, one did so after a single restart, on cards that had been at 5 Mbit/s for 20 s.

**Cause.** Most likely what is left of [bug 21](bug-21-paced-takeover.md). The sessions whose end we looked up ended 7.5 s after the takeover, which is the two and a half hold times after which the timer expires however often it has stood still.
Even the least window of two segments takes seconds to commit when 80 slots share 200 KB/s, and the peers' median retransmission timeout was 3 to 6 s. A move loses the bytes that have no ACK,
and these peers ignore ICMP, so they send nothing before their timeout. The timeouts of the peers that were ended were not recorded.

**What cannot help.** A longer timer would keep a dead peer for more than three hold times, and a window under two segments can stall a peer that sends only whole ones. A hold time of 9 s was not run.

**Prompting the peer was tried, and not kept.** A successor opened its window 2 KiB beyond all that the peer had sent, so that a new segment would draw a SACK, and that a resend.
Four runs, two of them with a first window of 4 KiB, showed no difference, though none of those beside them lost a session either. There was little to gain: a successor's window starts at 16 KiB, which leaves these peers room already.
The two moved peers with the longest timeouts that we saw waiting had that whole window, and had filled their congestion windows (of four and five segments, with timeouts of 6.4 and 9.4 s). Only an ACK or a SACK of bytes that we lack would free those (I1), or the ICMP that they ignore.

**Since a returning node yields** (bug 207), the median timeout after the first restart is a third to a half shorter. But it rises again some 40 s after it, and the bug remains.
At 5 Mbit/s, with the second restart after 33 s, our timer ended 1, 2 and 4 sessions in three runs of six. Before, it ended some in one of six, while the peers' own timers ended far more.

**Test.** `narrowed_second_takeover` is listed as open. It shows the bug only now and then.

**What is still open, in short.** After such a flood on cards of 8 Mbit/s or less, a peer that ignores ICMP may resend too late when its session moves, and our hold timer ends the session. With a hold time of 3 s, a second restart cost up to 5 of 160 peers their sessions in up to half the runs.
