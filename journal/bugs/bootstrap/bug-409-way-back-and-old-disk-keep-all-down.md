# Bug 409: one disk with a lineage kept down a cluster whose disks had none

**Who found it.** The author and a tester, in the fix of bug 357. It was never released.

**How it showed.** At an upgrade from protocol 6, one disk had seen the new release before, and listed nodes that were gone. No cluster formed until it was stopped.

**The cause.** A record waits for other disks to be counted while it rests on one disk. Those without a lineage counted as none, and the old disk never heard enough of its list.

**The fix.** A record waits so only if fewer than two disks may be of its history, and one that is empty or has no lineage may.

**The test** is `an_older_disk_that_waits_for_a_longer_list_…`, and the case `way_back_and_old_disk_keep_all_down`, which needs the earlier program.

**The cost.** None.
