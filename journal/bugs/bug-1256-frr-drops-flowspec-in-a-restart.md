# Bug 1256: FRR drops flowspec rules when the cluster is lost

**Who found it.** A tester of real routers and connectors.

**How it showed.** The manual named only EVPN.

**The cause.** FRR 8.4 keeps neither when its hold timer expires. Stratus is down then.

**The fix.** The manual names both.

**The test.** `frr_drops_flowspec_in_a_cluster_restart.py`, which passes once the manual says so.

**The cost.** None.
