# Bug 3405: under a hook, a drain towards a node that peers did not reach ended BFD sessions

**Mended.**

**Who found it.** A tester of the fixes. No release had it.

**How it showed.** With a hold time of 90 s, the route stayed at that node for 31.6 s, and BIRD got a Cease for BFD.

**The cause.** Since the fix of [bug 3164](bug-3164-failover-outruns-the-hook.md), ingress failover waited a third of the hold time, and BFD only 30 s.

**The fix.** Failover waits 31.5 s at most, and BFD 40 s while no packet has come.

**The test.** `bfd_waits_for_a_target_without_packets_until_ingress_failover_has_had_its_turn`, and `deaf_target_outlasts_bfd.py`.

**The cost.** Routes still pause for that half minute. 0.3.0 left such a node within 10 s.
