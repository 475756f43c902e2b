# Bug 447: two idle spares kept a cluster of two down

**Who found it.** A tester of the fix of bug 424, which caused it. It was never released.

**How it showed.** A pair had one empty disk. Two unlisted machines with older disks from a bench of four called it, and it never formed.

**The cause.** A node without an anchor was held by any caller whose anchor it lacked, although that caller could found nothing.

**The fix.** That rule is undone. The fix of [bug 442](bug-442-early-node-and-spare-found-a-rival.md) covers what it was for.

**The test** is `nor_do_spares_that_are_too_few_…`, and the case `idle_spares_keep_a_pair_down`.

**The cost.** None.
