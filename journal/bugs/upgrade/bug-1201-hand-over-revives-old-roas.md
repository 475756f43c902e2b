# Bug 1201: sessions moved to a cluster that had lost its RPKI cache

**Who found it.** A tester of the fixes of restores and upgrades.

**How it showed.** Its ROAs were older, and an invalid route was reflected.

**The cause.** Any ROAs counted, however old.

**The fix.** A silent cluster's ROAs count only while some cache works.

**The test.** The case `hand_over_revives_old_roas`.

**The cost.** A hand-over waits for the cache.
