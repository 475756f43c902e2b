# Bug 431: a rollback forgot its dry run just after an upgrade, and across a restore

**Who found it.** A tester of the fix of [bug 404](bug-404-dry-run-is-forgotten.md).

**How it showed.** `config rollback` undid another change than its dry run had shown.

**The cause.** An upgraded history had no id until its next change, so the note had none. And a note counted only if its version was listed or older, while after a restore it is newer.

**The fix.** Such a history takes its id from the time and number of its last change. Every note with the history's id counts, and a new dry run replaces them.

**The test.** `a_history_that_was_saved_without_an_id_…`, the end of `a_dry_run_counts_after_the_history_has_dropped_its_version`, and the case `dry_run_before_the_id_is_forgotten`, also with `restore`.

**The cost.** None.

**What is left.** A backup from before the history had its id, or a fresh start, makes another cluster as far as the note can tell ([bug 451](bug-451-first-backup-forgets-a-dry-run.md)).
