# Bug 1255: graceful restart crashes GoBGP with EVPN

**Who found it.** A tester of real routers and connectors.

**How it showed.** GoBGP 3.10 panicked when its hold timer expired.

**The cause.** Its own handling of a stale MAC route. Stratus is down then, and sends nothing.

**The fix.** None, so this is open. Graceful restart is off by default, so no default sets it off. To leave EVPN out of the capability would cost every conforming PE its routes in an outage, and no OPEN says which program a peer runs. The manual advises no graceful restart for such a peer, which `OURS=1 gobgp_crashes_despite_the_advice.py` tests.

**The test.** `lost_cluster_crashes_gobgp.py`, which is expected to fail.

**Wrong guesses.** Turning it off at GoBGP for EVPN alone does not help (bug 1337).
