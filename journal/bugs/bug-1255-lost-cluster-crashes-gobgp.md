# Bug 1255: the manual's settings for graceful restart crash GoBGP with EVPN

**Who found it.** A tester of real routers and connectors.

**How it showed.** GoBGP 3.10 panicked when its hold timer expired.

**The cause.** Its own handling of a stale MAC route. Stratus is down then, and sends nothing.

**The fix.** The manual no longer advises graceful restart for that family.

**The test.** `lost_cluster_crashes_gobgp.py`, which passes once the manual says so.

**The cost.** None.
