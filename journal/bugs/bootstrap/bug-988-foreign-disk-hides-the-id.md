# Bug 988: a foreign disk with a small budget hid the id in a long file

**Who found it.** A tester of saved state and the operator's procedures.

**How it showed.** The node started as a member of the bench's cluster, and the real cluster stayed down.

**The cause.** The budget on the disk limited the reading of the file, whichever cluster's that was, and an unread id counted as none.

**The fix.** The id is found first, by [the scan](bug-978-second-id-line-revives-the-old-cluster.md), and only a disk of that cluster sets a limit.

**The test.** `the_budget_on_a_foreign_disk_does_not_limit_the_file`, and the case `foreign_disk_hides_the_files_id`.

**The cost.** The file is read once more at a start.
