# Bug 1120: a loss of power forgot a new source

**Who found it.** A tester.

**How it showed.** A source of 0.5 s was not awaited.

**The cause.** The list is saved in the background, and rested 1 s after each save.

**The fix.** In part: additions are saved without the rest. About 0.35 s and the save remain. To close that, a new source's first input would have to wait for the disks, which was not tried.

**The test.** The case `power_loss_forgets_a_new_source`.

**The cost.** Up to ten saves a second while new sources come.

**Why the rest is open.** The disks are the same whether or not a source came just before the loss of power. So either every restart waits for sources that no disk names, or no source's first route is advertised before a majority has saved its address.
The first delays every prompt restart's End-of-RIB. The second lets a slow or full disk hold routes back, for a list that may be lost. Neither was built: the route at stake was under half a second old, and returns with its source.

That does not show that no fix is possible. A new source's first route could wait until a majority has saved its address, or for a second at most, which a slow disk could not prolong. It needs each node to confirm its save to the session's owner, and delays every peer's first route by that save. It is still untried.
