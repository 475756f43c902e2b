# Bug 451: a rollback forgets its dry run across a restore from a backup of version 1

**Who found it.** A tester of the fix of [bug 431](bug-431-dry-run-before-the-id-is-forgotten.md).

**How it showed.** After a dry run, all nodes were restored from a backup that was made before the first change. The same account made a change, and `config rollback` undid that, which the dry run had not shown.

**The cause.** Version 1 has no id, so its first change draws a new one, and the note looks like another cluster's. A fresh start does the same.

**What was tried.** To count such notes whatever their id had rollbacks refused for dry runs on other clusters ([bug 404](bug-404-dry-run-is-forgotten.md)). An id made from the first file would do that to all clusters that begin with one file.

**The fix.** Each change draws a random *revision*, and the cluster compares and swaps on that: `--if-revision` is exact whatever was restored. The account's notes only supply its default. They are named by revision, and a dry run's
by the history's id, which `cluster create` now draws and `--from` keeps. The reasoning about times and dropped versions has gone from `cli/seen.rs`.

| option | why not |
| --- | --- |
| Delete the notes; `rollback` asks at a terminal, and otherwise needs `--if-revision` | It is the simplest, but breaks every script that follows the tutorial with a bare `config rollback` or `config confirm`. |
| Delete them, and let a bare rollback through | It would undo changes unseen (bug 215). |
| Name a dry run's note by the router id | Every test cluster with that id would have rollbacks refused (bug 404). |

**What is left.** `cluster create` without `--from` begins another history, to which no dry run from before applies.

**The tests** are the case `first_backup_forgets_a_dry_run`, `the_first_version_has_its_historys_id_…` and `a_version_whose_number_was_used_again_…`.
