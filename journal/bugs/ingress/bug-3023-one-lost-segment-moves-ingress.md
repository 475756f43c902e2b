# Bug 3023: one lost KEEPALIVE moved ingress, and shrank the peer's segments

**Mended.** A tester on separate machines found it.

**How it showed.** A client whose retransmission timeout was 2 or 3 s lost one KEEPALIVE, and went on acknowledging. Ingress moved off healthy nodes, and a false ICMP cut the client's segments to 536 bytes.

**The cause.** A gap counted as a small MTU after 0.6 s, and as a faulty ingress node after 1 s. Both assumed a timeout of 200 ms, and the first ignored that the gap was 19 bytes.

**The fix** (`tcp/src/black_hole.rs`). No MTU is claimed that the missing bytes would fit. A gap that fits 1,280 bytes gets 3 s more before anything is concluded from it, and the hold timer stands still for those.
A larger gap is treated as before, because the first claim makes the peer resend at once, whatever its timer says.

**The tests.** `no_mtu_is_claimed_that_the_missing_bytes_would_fit_and_a_slow_timer_is_waited_for` and `a_gap_accuses_nobody_before_the_peers_timeout`.

**The cost.** A way in that passes a peer's ACKs and drops its short data is found 3 s later.

**What is left.** A peer with a timeout of over 0.6 s that loses a last segment of full size is still told of an MTU of 1,280. Until it resends, that looks just like a small path, whose remedy P8 promises within 3 s.
