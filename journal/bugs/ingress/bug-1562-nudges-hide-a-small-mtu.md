# Bug 1562: in `routed` mode, a node's death stopped the remedy for a small MTU

**Who found it.** A tester of the core.

**How it showed.** A path dropped a peer's large segments, and sent no ICMP. If a node died meanwhile, the peer was told to send smaller ones after 4.9 s, not 0.8. While a node crashed every 3 s it was never told, and its session ended.

**The cause.** A nudge says that an outage has ended, so it restarted the 0.6 s for which a gap in the peer's stream must stand. While routes converge, nudges come every 0.2 s for 4 s.

**The fix.** They restart it only once for each gap.

**The tests.** `nudges_put_the_claim_for_a_gap_off_only_once`, and the case `moving_routes_hide_a_small_mtu`.

**The cost,** by reading. A peer that is heard again after a failover, and does not resend for about a second, is told to send smaller segments. Under `link` steering that was so before.
