# Bug 997: the backup of a released cluster was restored as a silent cluster

**Who found it.** A tester of upgrades.

**How it showed.** The restore, `wait --redundant` and `doctor` succeeded, and no peer was answered.

**The cause.** The new cluster inherited the duty, and nothing said so.

**The fix.** Such a backup is refused, as it may also lack later changes. With `--shadow` it is accepted. That command, and a recovery of a silent cluster, say
how to let it speak.

**The test.** `the_backup_of_a_silent_cluster_is_restored_only_as_a_shadow`, and the case `restore_is_silent`.

**The cost.** None.
