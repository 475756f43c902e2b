# Bug 1031: faulty UPDATEs vanished in a move

**Who found it.** A tester of the commands' answers.

**How it showed.** After a drain, `show peer` counted no faulty UPDATE for a session that had had one.

**The cause.** Only the owner had the count (I16).

**The fix.** It is journalled with the offset of the last such UPDATE, so a replay counts each once. A hand-over carries it too.

**The test.** `a_faulty_update_counts_once_wherever_its_owner_stops`, and the case `faulty_updates_vanish_in_a_move`.

**The cost.** A new record, at most one for each turn at parsing. A hand-over from 0.2.0 starts at 0.
