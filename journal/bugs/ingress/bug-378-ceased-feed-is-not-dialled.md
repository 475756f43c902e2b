# Bug 378: a peer that was ceased in mid-table was not dialled for 30 s

**Who found it.** A tester of the clients.

**How it showed.** A passive BIRD passed its `max_prefixes` by far, and read its Cease at once. The operator raised the limit, and it was dialled only 29 s later (`ceased_feed_is_not_dialled`).

**The cause.** Since [bug 298](../sessions/bug-298-slow-peer-gets-no-cease.md) we wait 30 s for the peer's FIN after a Cease. But a session that had ended opened no window, so the FIN stayed behind what the peer had yet to send.

**The fix.** A connection that is waited for in that way keeps its window open, and its input is dropped at each tick. The peer is back after 2 s.

**The test.** `a_peer_that_is_ceased_with_much_left_to_send_gets_its_fin_through`, and the case.

**The cost.** What such a peer still sends crosses the journal, one window in a tick at most, until it closes or its wait is over. A peer that is closed for its memory gets no window, as before.

**Wrong guesses.** To dial while the old connection was still there. BIRD does not close until it has sent what it had, and refused our calls for 14 s.
