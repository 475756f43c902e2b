# Bug 339: ending one busy peer during a change of import stopped everybody's withdrawals

**Who found it.** A tester of the fix of bug 212.

**How it showed.** While shards were read again, a change ended a flooding peer, by a lower `max_prefixes` or by `peer disable`. A third peer's plain withdrawals then took 3 to 9 s, and its announcements 0.1 s (`busy_peer_ends_in_a_change`).

**The cause.** Outdated shards withdraw nothing if they may lack acknowledged routes of a session that a change has ended. So that session first parses what it has, and records no more input. But the input that had
waited meanwhile went into the journal in the same batch as the end, and ahead of it. It was then acknowledged and never parsed.

**The fix.** A batch that has a session's end has none of its input (`session/proposals.rs`). That holds for every end. The input follows in the next batch, like any that a closing session receives.

**The test.** `what_it_has_sent_meanwhile_is_not_acknowledged_ahead_of_its_end`.

**The cost.** A peer's FIN that crosses our end is recorded one batch later.

**Wrong guesses.** That parsing first was enough. Its test gave the session its input directly, and so none ever waited.
