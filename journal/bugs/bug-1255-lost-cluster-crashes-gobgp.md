# Bug 1255: graceful restart crashes GoBGP with EVPN

**Who found it.** A tester of real routers and connectors.

**How it showed.** GoBGP 3.10 panicked when its hold timer expired.

**The cause.** Its own handling of a stale MAC route. Stratus is down then, and sends nothing.

**The fix.** None, so this is open. The manual advises no graceful restart for such a peer, which a tester saw to avoid the crash.

**The test.** `lost_cluster_crashes_gobgp.py`, which is expected to fail.

**Wrong guesses.** Turning it off at GoBGP for EVPN alone does not help (bug 1337).
