# Bug 1334: the dead root of a large site froze the costs for good

**Who found it.** A tester of the fixes in the IGP, RPKI and previews.

**How it showed.** Four routers of ten died, and the costs had not moved after 350 s.

**The cause.** After [bug 950](bug-950-dead-root.md) had passed the root over, the loss was still large, and the one-way links still forbade accepting it.

**The fix.** They no longer count once the root is taken for dead. The usual five minutes of doubt apply.

**The test.** `WHOLE=1 dead_root_of_a_large_site_stays.py`.

**The cost.** None.
