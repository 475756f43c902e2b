# Bug 3022: late ACKs raised the peers' timeouts beyond the hold time

**Mended.** A tester of overload found it.

**How it showed.** 6,000 PEs sent five million VPN routes to three nodes of one core each. Stratus sent "hold timer expired" to up to 26 prompt peers, and ingress moved up to 18 times in a minute.

**The cause.** Each window was bounded, and their sum was not. A connection began with 16 KB, which held a PE's whole table. So up to 14 MB waited for an ACK at one thread, which committed about half a megabyte a second.
The peers took that for a round trip. A lost segment then stayed missing, and its gap was held against the peer's hold timer, its ingress node and its path's MTU.

**Where the segments were lost.** Counters at each place that drops a frame showed this.

- The kernel's queue for connections that the filter does not trust yet overflowed, by 271 and 3,055 frames in two runs. A peer sends its table as soon as it is established, and a busy node is late with the new filter. With first windows of 3 KB it lost none in three runs.
- The policer, the forwarder and the links between nodes dropped nothing. A session thread dropped 64 to 256 outgoing frames that had outlasted their lease.
- Without an outage, TCP saw 6,492 gaps before the fix and about 580 after it. The rest of those were not counted at any drop. They may be ACKs that overtook data, or what each ingress failover loses.

**The fix** has three parts.

1. [A thread's windows share one intake](../../intake.md), which is what it commits in 200 ms.
2. TCP times how long it keeps input unacknowledged (`peer_timer.rs`). For four times that, up to a hold time, a gap stops the hold timer, accuses no ingress node and draws no "too big".
3. A thread that has just missed its ticks reports no silence for a third of the hold time, and 3 s at most. Its stalls were its own: hundreds of sessions had been "silent" at once, in turns of half a second.

**The tests.** `nor_do_those_of_a_crowd_whose_input_commits_slowly` is seeded. The others are `a_gap_means_nothing_before_the_timeout_that_our_late_acks_have_given_the_peer`, `a_gap_accuses_nobody_before_the_peers_timeout` and `a_late_thread_accuses_nobody_for_a_third_of_the_hold_time`.

**What is left.** Two segments for each session are promised before anything is known. When all 6,000 use them at once, those wait for seconds, and the peers' median timeout still reaches 0.8 to 1.8 s instead of 2.5 to 7.
The case passed three runs of three. Without the outage no ingress address moved, and the longest silence was 1.9 s. With it one moved, and the silence was 4.3 and 6.7 s of 9, which was not traced.
The timing of our lateness does not move with a session. After a takeover only the 3 s of [bug 3023](../ingress/bug-3023-one-lost-segment-moves-ingress.md) apply.

**A wrong guess.** That the ingress node's policer dropped new connections' segments.
