# Bug 417: removed machines with old images passed a member over, and founded a rival

**Who found it.** A tester of the fix of bug 357, which caused it. It was never released.

**How it showed.** The members had once gone back to protocol 6. After a loss of power two removed machines booted with old images, beside one member, and founded a rival.

**The cause.** A lineage with a gap yielded to any anchor on a majority. But the old disks were a majority only of their own old list.

**The fix.** An anchor names its list, and such a lineage yields only to a majority of its own nodes.

**The test** is `most_disks_of_an_earlier_list_…`, and the case `old_images_pass_a_member_over`, which needs the earlier program.

**The cost.** A foreign disk that has both a gap and another list is ranked by its stamp, as before (see [bug 413](bug-413-one-disk-still-outranks-several.md)).
