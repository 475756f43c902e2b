# Bug 82: `config rollback` undid the rollback of the timer

**How it showed.** By reading: an operator who ran `config rollback` a moment too late would put the unconfirmed change back.

**Cause.** Without a version it undoes the last change, and that was now the timer's rollback.

**Fix.** The history notes that the timer made the version in force. `config rollback` is then refused, and says why, unless it names a version.

**Test.** `a_rollback_does_not_undo_the_one_that_the_timer_made` in `control/src/revisions/tests.rs`.

**Cost.** The history, which is JSON, has one more key.

**A second reader** read it for a rollback that races the timer, which fails as a conflict. The rollback that a recovery makes is marked in the same way.

**A second reader** gave `rollback` and `confirm` at twelve moments around the timer's, on each node (`a_late_confirmation_or_rollback_never_leaves_the_opposite_of_what_it_says`). The change stayed just when `confirm` had succeeded.
