# Bug 72: a peer that SACKed all but one byte was sent all that we had

**How it showed.** On virtual time, such a peer was sent all of a stream of 40 MiB. Export goes on while TCP has little unsent, and all that is unacknowledged must be kept.

**Cause.** SACKs and duplicate ACKs make room in the congestion window, but free no memory. Only the peer's own window, of up to 1 GiB, was a limit.

**Fix.** At most 24 MiB are sent beyond the last cumulative ACK. That is three of the widest congestion windows, so a lost retransmission is repaired at full speed.

**Test.** `a_peer_that_never_admits_to_the_first_byte_is_not_sent_everything`, in `tcp/tests/lying_acks.rs`, failed before the fix. It tries SACKs, and duplicate ACKs without them.

**Cost.** None for a peer that tells the truth.

**A second reader** only read this fix. A connection at the limit says that it has nothing to send, so it does not spin.

**A later reader** added segments of 89 and 1,001 bytes to the test, with sequence numbers that wrap. The limit held.
