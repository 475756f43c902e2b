# Bug 921: a VPN route refresh went unanswered in a session's first minute

**Who found it.** A tester of the documented caveats.

**How it showed.** A PE without graceful restart sent no End-of-RIB for RT-constrain, and asked for its VPN routes again. Nothing came in 35 s (`refresh_waits_for_the_memberships.py`).

**The cause.** No refresh begins before our End-of-RIB, and that waited for the peer's.

**The fix.** Such a peer's request ends the wait. It keeps no stale routes, so our End-of-RIB takes nothing from it. A peer with graceful restart must send its marker, and is still waited for.

**The test.** `bug_921_a_vpn_refresh_ends_the_wait_for_memberships_without_graceful_restart`.

**The cost.** None.
