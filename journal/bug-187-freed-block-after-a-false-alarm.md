# Bug 187: a false alarm could leave a freed block in use

**How it showed.** As a doubt, and then with an allocator for tests that interrupts a stage just after each block that it frees (`guard::false_alarms`). In the decision process and in the parser, the same block
was later freed again. On a real node that would corrupt the heap, but the watchdog's signal must fall within a few instructions. It has not shown on real processes.

**Cause.** A stage may change only what its caller discards after an interruption. The ranker also replaced a route's path ids. The parser also changed its session's state and proposals,
the feed's list of finished frames, and the keys whose dead paths have gone ahead of a walk.

**Fix.** The ranker returns the new ids, and they are stored outside the guard. The keys are discarded. The rest cannot be, so the watchdog lets those short changes finish (`guard::whole`), as it does the allocator's work.

**Tests.** `a_false_alarm_anywhere_leaves_no_freed_block_in_use` and `a_false_alarm_anywhere_leaves_no_freed_block_in_use_and_changes_no_decision` fail without the fix.
The first still passes if only the keys are not discarded, so that part rests on reading. Export had no such fault (`a_false_alarm_anywhere_in_export_changes_no_table`).
No test interrupts a stage between two plain stores, or while it writes a line of the log.

**Cost.** A few stores for each record that a session proposes. A loop inside those changes would not be interrupted, but none of them reads a peer's bytes. No format changes.

**Wrong guess.** That the path ids were the only case.
