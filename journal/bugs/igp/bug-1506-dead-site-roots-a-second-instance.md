# Bug 1506: a dead site stayed the root in a second instance

**Who found it.** A tester of the fixes in the IGP.

**How it showed.** A location's first router died with a neighbour, and its second was never used.

**The cause.** The fix of bug 1254 took any part with two routers.

**The fix.** A part to which a larger one has dropped its links comes last.

**The test.** `dead_site_roots_a_second_instance.py`.

**The cost.** None.
