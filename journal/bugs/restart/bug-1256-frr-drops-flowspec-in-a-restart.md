# Bug 1256: FRR drops flowspec rules when the cluster is lost

**Who found it.** A tester of real routers and connectors.

**How it showed.** It kept its unicast routes, and no rule.

**The cause.** FRR 8.4 drops them when its hold timer expires. Stratus is down then.

**The fix.** None, so this is open. Stratus offers graceful restart in that family as in unicast, and a dead cluster can send nothing else. Only a hold time of zero keeps FRR's timer from expiring, and then no peer would ever notice a dead cluster. The remedy is the second cluster that the manual advises, which `REMEDY=1` tests.

**The test.** `frr_drops_flowspec_in_a_cluster_restart.py`, which is expected to fail.
