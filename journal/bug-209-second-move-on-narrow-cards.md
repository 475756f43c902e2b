# Open: bug 209, a move after a long flood on narrow cards ends a session with our hold timer

**How it showed.** While measuring [bug 207](bug-207-restart-on-fallen-cards.md). 160 peers with a hold time of 3 s flood three nodes whose cards have fallen to 8 Mbit/s. One node is restarted, and 16 s later another.
In two runs of seven, one and five peers got our "hold timer expired" (P1). With the change that was tried for bug 207, one did so after a single restart, on cards that had been at 5 Mbit/s for 20 s.

**Cause.** Most likely what is left of [bug 21](bug-21-paced-takeover.md). The sessions whose end we looked up ended 7.5 s after the takeover, which is the two and a half hold times after which the timer expires however often it has stood still.
Even the least window of two segments takes seconds to commit when 80 slots share 200 KB/s, and the peers' median retransmission timeout was 3 to 6 s. A move loses the bytes that have no ACK,
and these peers ignore ICMP, so they send nothing before their timeout. The timeouts of the peers that were ended were not recorded.

**No fix was tried.** A longer timer would keep a dead peer for more than three hold times, and a window under two segments can stall a peer that sends only whole ones. A hold time of 9 s was not run.

**Test.** `narrowed_second_takeover` is listed as open. It shows the bug only now and then.
