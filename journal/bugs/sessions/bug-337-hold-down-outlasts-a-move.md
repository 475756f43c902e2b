# Bug 337: a move ended the session of a peer whose hold-down was over

**Who found it.** The author, with a random load of sessions under faults, once in four runs.

**How it showed.** A peer's hold-down ran out, and it was established again. Its node was stopped in that moment, and the next owner sent it a Cease 6/5.

**The cause.** Read, and not repeated on real processes. Each copy counts a hold-down from when it has applied the record, so a copy that was paused then is behind by that long (I16).

**The fix.** The owner records the end of a hold-down. That record comes before any connection that it then accepts.

**The test.** `a_copy_that_counts_late_holds_no_peer_down_that_the_owner_has_let_in`.

**The cost.** One more record for each hold-down.
