# Bug 73: retransmissions kept the pace of ACKs that had long been quick again

**How it showed.** On virtual time, a peer acknowledged slowly for a while, and then promptly from 2 ms away. Ten seconds later it had 165 KB of a stream of 1 MiB.

**Cause.** A window is spread over the measured round trip, which the slow ACKs had made 0.4 s. After a timeout all that we send is a retransmission, and those measure nothing.

**Fix.** Once all that was in the network has arrived, the pace holds nothing back.

**Test.** `whatever_a_peer_has_said_the_stream_ends_once_it_tells_the_truth`, in `tcp/tests/lying_acks.rs`, failed before the fix with its seed 6.

**Cost.** None that the tests of far and narrow paths show.

**A second reader** only read this fix. What then goes at once is still bounded by a frame and the congestion window.

**A later reader** ran 400 more stories of lies, shut windows and SACKs that are taken back, with odd segments and numbers that wrap (`so_it_does_with_odd_segments_whose_numbers_wrap`). Every stream ended.
