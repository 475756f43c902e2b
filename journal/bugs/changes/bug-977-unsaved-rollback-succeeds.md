# Bug 977: a rollback that was not saved exited with 0

**Who found it.** A tester of saved state and the operator's procedures.

**How it showed.** With most disks full, `config rollback` warned, exited with 0 and was audited as done. A loss of power undid it.

**The cause.** The command failed only for `underway`, and not for `unsaved`.

**The fix.** It exits with 1, and the audit trail says `NOT SAVED`. The rollback still takes effect, as it is the way out of a bad change. The nodes keep trying
to save it, and are shown as `unsaved` meanwhile.

**The test.** `a_rollback_succeeds_only_if_it_was_saved`, and the case `unsaved_rollback_succeeds`.

**The cost.** None.
