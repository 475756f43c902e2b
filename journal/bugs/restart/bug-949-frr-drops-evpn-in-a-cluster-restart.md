# Bug 949: FRR dropped EVPN routes in a restart

**Who found it.** A tester.

**How it showed.** It kept VPNv4 routes only.

**The cause.** It seems to be a limit of FRR 8.4.

**The fix.** The manual names it.

**The test.** The case `frr_drops_evpn_in_a_cluster_restart`.

**The cost.** None.
