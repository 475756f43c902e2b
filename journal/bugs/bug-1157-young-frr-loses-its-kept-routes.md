# Bug 1157: a young FRR loses its kept routes

**Who found it.** A tester of this round's fixes.

**How it showed.** Bug 928 shows within two minutes of FRR's start.

**The cause.** It seems to set Restart State for so long, and such peers do not wait after an outage in part.

**The fix.** None. A router that has booted sends the same OPEN, and would use no route while it waited (bug 1151).

**The test.** The case `young_frr_loses_its_kept_routes`. Its first control, `preserve-fw-state`, stopped passing with the fix of bug 1151.
That is no worse than 0.2.0: on both, such an FRR loses the route in this outage, and keeps it if the gateway itself is lost. The control is now an older FRR.

**The cost.** None.
