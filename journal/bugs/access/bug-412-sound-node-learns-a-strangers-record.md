# Bug 412: a sound node learns a stranger's record before the disks are counted

**Who found it.** A tester of the fix of bug 357.

**How it showed.** (1) Five nodes were restored, and one stayed off. After a loss of power another had its disk from before the restore, and a third booted late. The foreign configuration came into force, and `Missing` was shown.
(2) So it did among three, while one ran an earlier release.

**The cause.** (1) The disk that stayed off is an ancestor of both histories, and backs either. So two disks stand against two, and no anchor tells them apart. (2) A node that refused for its release counted as heard.
And a node that set aside a record which it had only learned forgot its own too.

**The fix** is of the second story. A refusing node counts only if it says that it is fresh, and a disk's own record returns when a learned one is set aside.

**The test** is `a_node_that_refuses_for_its_release_…`, `a_record_that_was_only_learned_…`, and the case `sound_node_learns_a_strangers_record release`. Without `release` it is expected to fail.

**The cost.** None.

**A second fix** is of the first story. Once as many disks are heard as a founding takes, a record with no more disks behind it than against it loses if half of the disks, rounded down, end at one point that it lacks, and no such group is on its side.
No founding misses such a group. Each node sees that from the ends in the hellos, so no message has changed and nothing waits longer. The tests are `a_common_ancestor_decides_nothing_…` in the model, `a_disk_that_is_older_than_both_…`, and the case.
Its cost is with two bad disks: two copies of one foreign record now win, whatever their stamp, over two sound disks of which one lags, if the fifth node is not there yet.
So do two disks with an unconfirmed change that `cluster recover` gave up, if they return unwiped and were never removed.

**Wrong guesses.** To make two of five the anchor. That refutes the stranger, but the ancestor still backs it, and a stranger with a gap would no longer meet an anchor on a majority.

**What is left.** The stamp still decides if the stranger's history has a removal (`nor_after_a_removal` is expected to fail), if the sound disks end at different points, or if fewer than half of the disks are sound and newer than the backups.
The rule cannot cover the first: seven nodes can found without two that have an unconfirmed change, and shrink to five. Those two, a sound disk and an older one are then the same four disks, and the other side is right.
All three need a new mechanism: disks that tell each other their whole lineages, with the list at each point. One sound disk against one foreign cannot be decided even so.

**Closed** by [the cluster's id](../../cluster-identity.md), which replaced the fix above. A restore draws a new id, so earlier disks read as empty. The test is `a_disk_from_before_a_recovery_outranks_none_from_after_it`.
