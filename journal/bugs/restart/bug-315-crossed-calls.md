# Bug 315: crossed calls after one restart were taken for a second

**Who found it.** A tester of graceful restart.

**How it showed.** A router restarted once, and its call crossed ours. Its OPEN there reset the session, and all its stale routes were withdrawn (`crossed_calls_end_a_restart`).

**The cause.** The Restart State bit was taken for proof of a restart since our call. But a router sets it in every OPEN of one restart.

**The fix.** If the OPEN on our own call had the bit too, it proves nothing for the 30 s that a peer has for an OPEN. The new connection is refused and the old one probed, as without the bit. A move starts the 30 s again.

**The test.** `the_late_open_of_a_call_that_crossed_ours_is_no_restart`.

**The cost.** A router that we dialed, and that really restarts again within those 30 s without closing its connection, is refused once. Its routes stay meanwhile.

**Wrong guesses.** To close the peer's other calls when ours is established. One that opens a moment later gets past that.
