# Bug 400: a session that ended during a hand-over left no trace

**Who found it.** A tester.

**How it showed.** A node was drained while its peers ended their sessions. In one drain of three, a peer had no event, no last error and no count (`drain_loses_ends`).

**The cause.** Only an owner tells of a change, as it applies the record. If the slot moved first, the new owner applied that record as a copy, and told nothing.

**The fix.** A new owner keeps the events of the tail that it commits. The old one says, as it steps down, which batches it has applied, and the rest are told (`slot/untold.rs`).
If no such word comes in 250 ms, as after a death, or the peer's state changes again first, all are told.

**The test.** `the_end_of_a_session_is_told_once_whenever_its_slot_moves`, and the case.

**The cost.** One short message for each slot that moves (protocol 9). An owner that was cut off, or is over 250 ms late, can have an event of its last 50 ms told twice. A lost connection that is told in this way lacks its reason.
