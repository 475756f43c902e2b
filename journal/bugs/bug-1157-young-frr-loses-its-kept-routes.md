# Bug 1157: a young FRR loses its kept routes

**Who found it.** A tester of this round's fixes.

**How it showed.** Bug 928 shows within two minutes of FRR's start.

**The cause.** It seems to set Restart State for so long, and such peers do not wait after an outage in part.

**The fix.** None. A router that has booted sends the same OPEN, and would use no route while it waited (bug 1151).

**The test.** The case `young_frr_loses_its_kept_routes`.

**The cost.** None.
