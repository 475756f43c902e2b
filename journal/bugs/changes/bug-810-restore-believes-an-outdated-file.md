# Bug 810: a restore believed an outdated file

**How it showed.** In [the last check of 0.2](../../last-check-of-0.2.md), two nodes had moved, and only they had the new file. A restore on the third replaced the backup's right addresses by the old ones.

**The cause.** Since [bug 800](../upgrade/bug-800-old-ports-come-back.md), the file's addresses always won over a backup's. Either can be the older.

**The fix.** A backup's history lists the addresses that nodes have left. `cluster create --from` refuses a file that has the backup's cluster id and gives a node such an address, and names both addresses.
A second hand-over returns to the first port, but under another id, so bug 800's restores work as before. If a node really has moved back, the operator deletes the file's `id`, which the command replaces anyway.

**Other ways.** Taking the backup's address silently would be wrong for a node that has moved back. `--discard-newer` cannot be the override, as the manual's restore always has it.

**What is left.** A file with no id, or that of an earlier cluster, is still believed. So is an outdated `second_address`.

**The test** is `a_restore_refuses_a_file_from_before_a_node_moved`.
