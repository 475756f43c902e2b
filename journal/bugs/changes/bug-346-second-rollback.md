# Bug 346: the second of two operators who rolled back one change put it back

**Who found it.** A tester of the operator's tools.

**How it showed.** Two operators were root on one machine. Both made a dry run, and both ran `config rollback`. The second undid the first's rollback, and a peer that had been shut out got a session.

**The cause.** They share the account's notes. The first rollback deleted the note of both dry runs, and noted its own version as seen.

**The fix.** A rollback's own version does not count as seen for `config rollback` without a number. That holds also if neither made a dry run.

**The test** is the end of `a_rollback_names_the_version_before_the_first_that_was_not_seen`, and the case `second_rollback_undoes_the_first`.

**The cost.** To undo a rollback takes a dry run, a version's number or `--if-version`.

**Later,** each operator's dry run got a note of its own, by `STRATUS_AUTHOR`, `SUDO_USER` or the login session. A colleague's later one no longer replaces it (`a_colleagues_later_dry_run_does_not_replace_ones_own`).

**What is left.** For somebody who has made no dry run, the account's last one counts. A script that logs in for each command relies on that.
