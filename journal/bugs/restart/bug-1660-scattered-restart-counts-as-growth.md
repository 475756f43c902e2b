# Bug 1660: a graceful restart still counts as growth if each attribute set's routes come far apart

**Open.**

**Who found it.** The author of the fix of [bug 1589](bug-1589-graceful-restart-counts-as-growth.md), in trying its worst case.

**How it shows.** A feed at 72% of route memory restarts gracefully. It sends one prefix of every attribute set, and only then the others. It gets Cease 6/8 and a hold-down of 300 s, as it did before that fix.

**The cause.** A set needs two entries for as long as it has routes of both epochs, and here all sets do at once. That is real memory, and is charged to the peer. The array of entries does not shrink afterwards, though its free entries are used again.

**What was tried.** The fix of bug 1589 frees each old entry at the earliest moment, which is enough if a set's routes come together. Two more ways were worked through, and not built.

| way | why not |
| --- | --- |
| Do not charge second entries. | A peer can make one for each of its routes, by route refreshes. Others would be closed for that memory. |
| Keep the epoch with each route. | Every route would take more, with graceful restart or without. |

**The test.** `SCATTER=1 gracefully_restarted_feed_is_closed_for_growth`, which is expected to fail.
