# Bug 677: after a takeover, the busiest peer waited for its retransmission timer

Mended. When the owner of the busiest source died, the p99 was 228 ms. Other peers resent 28 to 65 ms after the suspension, and that one after 160, which is 210 after the death.

**The cause.** The ingress node gives a peer's last three segments to the new owner, whose SACK of them starts the peer's recovery. But the new owner begins with a window of 16 KB, and
dropped what lay beyond. Only a busy peer had sent that far. [The earlier guess](../../suspension.md#the-first-build), that its backlog was paced like a flood, was wrong.

**The fix.** A resumed connection keeps up to 9 KiB from beyond its window, once. The SACK is of bytes that we have, so it is safe on any stack. The same peer then resent after 50 ms. These are single runs on a busy machine.

A trace of the segments then showed a second cause: frames over 2 KB were not kept for the new owner, and a busy peer's segments arrive merged. Now one of up to 9 KiB is, in the same memory. Its gain alone was not timed.

The test is `a_successor_sacks_a_few_segments_beyond_its_own_window_and_no_more`.
