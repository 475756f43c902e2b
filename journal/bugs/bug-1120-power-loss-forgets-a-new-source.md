# Bug 1120: a loss of power forgot a new source

**Who found it.** A tester.

**How it showed.** A source of 0.5 s was not awaited.

**The cause.** The list is saved in the background, and rested 1 s after each save.

**The fix.** In part: additions are saved without the rest. About 0.35 s and the save remain. To close that, a new source's first input would have to wait for the disks, which was not tried.

**The test.** The case `power_loss_forgets_a_new_source`.

**The cost.** Up to ten saves a second while new sources come.
