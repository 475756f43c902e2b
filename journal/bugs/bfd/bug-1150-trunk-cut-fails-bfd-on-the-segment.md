# Bug 1150: a cut trunk failed BFD on the segment

**Who found it.** A tester of this round's fixes.

**How it showed.** All live `on_link` peers were closed in 0.3 s.

**The cause.** The first fix of bug 935 let a node on the same switch vouch for the segment.

**The fix.** All peers need the router's probes for the first 5 s, and the loss of many probes is never excused.

**The test.** The case `trunk_cut_fails_bfd_on_the_segment`.

**The cost.** See bug 935.
