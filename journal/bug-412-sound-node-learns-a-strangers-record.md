# Bug 412: a sound node learns a stranger's record before the disks are counted

**Who found it.** A tester of the fix of bug 357.

**How it showed.** (1) Five nodes were restored, and one stayed off. After a loss of power another had its disk from before the restore, and a third booted late. The foreign configuration came into force, and `Missing` was shown.
(2) So it did among three, while one ran an earlier release.

**The cause.** (1) The disk that stayed off is an ancestor of both histories, and backs either. So two disks stand against two, and no anchor tells them apart. (2) A node that refused for its release counted as heard.
And a node that set aside a record which it had only learned forgot its own too.

**The fix** is of the second story. A refusing node counts only if it says that it is fresh, and a disk's own record returns when a learned one is set aside.

**The test** is `a_node_that_refuses_for_its_release_…`, `a_record_that_was_only_learned_…`, and the case `sound_node_learns_a_strangers_record release`. Without `release` it is expected to fail.

**The cost.** None.

**Left to try.** The first story has two disks that the restored cluster never wrote. Two of five could be an anchor, as no founding misses both, beside a second anchor on a majority for lineages with a gap.
A common ancestor must then back neither side, and still end the wait of a record that rests on one disk. We did not try that.
