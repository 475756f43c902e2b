# Bug 2591: a late answer to a BFD poll ended the peer's next session

**Who found it.** The simulator, with the fresh seed 41000000048. It reported a gap, as the source's session had ended without its knowing.

**How it showed.** After a takeover the new owner polled the peer. The Final waited 180 ms on a link between nodes that had been reset, and the peer reconnected meanwhile. Two seconds later its new session ended with "BFD is down".

**The cause.** The fix of [bug 1973](bug-1973-kept-bfd-packet-ends-the-next-session.md) took any Final for proof that the peer's BFD was still up, although this session had sent no poll.
The peer's new BFD session discarded our packets, which named its old discriminator, and we ignored its Down, which named none.

**The options.** To demand a poll first is not enough, as a kept Up just ahead of the kept Final prompts one. BFD has no nonce. To begin again at a Down with a new discriminator comes too late: that is sent once a second, and the detection time is 300 ms.

**The fix.** A Final counts only half a receive interval after the peer first said Up. Kept packets arrive together, while a live peer goes on, and is polled again. Its BFD is resumed about 100 ms later than before.

**What is left.** Two separate batches of kept packets, the later with a Final, still pass.

**The test.** The story `a_late_answer_to_an_earlier_poll_does_not_end_the_peers_next_session`, which failed before the fix.
