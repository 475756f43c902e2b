# Bug 1347: a growing feed held a rebooted router

**Who found it.** A tester of the fixes. Release 0.2.0 does not have it.

**How it showed.** `bird -R` installed and announced nothing for 150 s, while a source of the same outage added a prefix every 3 s.

**The cause.** The fix of bug 1157 let it wait, and only the wait for an absent source was short.

**The fix.** After an outage in part, a peer with Restart State waits 20 s from its connection at most.

**The test.** The case `growing_feed_holds_a_rebooted_router`.

**The cost.** It loses what a source without graceful restart has not sent again by then. Bugs 1348 and 1401 have since spared a young FRR, and the routes of other sources.
