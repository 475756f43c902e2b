# Bug 187: a false alarm could leave a freed block in use

**How it showed.** As a doubt, and then with an allocator for tests that interrupts a stage just after each block that it frees (`guard::false_alarms`). In the decision process and in the parser, the same block
was later freed again. On a real node that would corrupt the heap, but the watchdog's signal must fall within a few instructions. It has not shown on real processes.

**Cause.** A stage may change only what its caller discards after an interruption. The ranker also replaced a route's path ids. The parser also changed its session's state and proposals,
the feed's list of finished frames, and the keys whose dead paths have gone ahead of a walk.

**Fix.** The ranker returns the new ids, and they are stored outside the guard. The keys are discarded. The rest cannot be, so the watchdog lets those short changes finish (`guard::whole`), as it does the allocator's work.

**Tests.** `a_false_alarm_anywhere_leaves_no_freed_block_in_use` and `a_false_alarm_anywhere_leaves_no_freed_block_in_use_and_changes_no_decision` fail without the fix.
If only the keys are not discarded, `a_false_alarm_while_input_overtakes_dead_paths_leaves_nothing_unsound` fails: alarms now also come where a stage asks for a block, as when their tree splits. Export had no such fault (`a_false_alarm_anywhere_in_export_changes_no_table`).
No test that is kept interrupts a stage between two plain stores.

**Cost.** A few stores for each record that a session proposes. A loop inside those changes would not be interrupted, but none of them reads a peer's bytes. No format changes.

**Wrong guess.** That the path ids were the only case.

**A second reader** saw both tests fail without the fix, read every guarded stage, and found five more places. Each has a test that fails without its mending.

- A standby frees the input that it has parsed under guard, in every turn. An alarm there left the freed buffer in use (`a_false_alarm_anywhere_on_a_standby_leaves_no_freed_block_in_use`).
- An alarm between a NOTIFICATION and the session's end had a second one sent. The parser's test now counts them.
- The limit on a stage's memory still interrupted a whole change (`a_loop_is_stopped_only_between_whole_changes`, in `guard/tests/appetite.rs`). A loop around such changes is stopped between them.
- The parser logs under guard. An alarm could leave the limiter locked, or a place in the queue unfilled, at which every thread that logs would in the end have waited for ever.
  Both steps are now whole (`a_stage_is_not_interrupted_while_it_holds_a_part_of_the_log`). The test shows the interruption; what follows from it was only read.
- An alarm before a turn's first message had the last message tried again, which had been forgotten. That panicked, so the peer was quarantined for one false alarm
  (`a_false_alarm_before_a_turn_takes_its_first_message_quarantines_nobody`).

No whole change has a loop that a peer's bytes could keep going. The longest copies the input that is left, a sixteenth of its buffer or one message. The scenario `planted` passed.

**Another reader** took the five mendings out one by one. Each test failed, but that of the NOTIFICATION does not notice if only its `whole` goes, as nothing is allocated between the two steps now.
A harness that was not kept then stepped through the stages one instruction at a time, and at each new address interrupted a forked copy, whose freed blocks were poisoned. Nothing failed in 33,000 interruptions of import and
the decision process, 32,000 of export, or 17,000 of the parser as it overtakes dead paths. Longer runs on the parser and on a standby ran out of time before their ends. They showed only that an alarm in the first use of the fixed hash blocks its next use; the program sets its secret before any stage runs.
