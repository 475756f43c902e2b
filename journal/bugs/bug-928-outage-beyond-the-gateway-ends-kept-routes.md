# Bug 928: an outage beyond the gateway ended kept routes

**Who found it.** A tester.

**How it showed.** A client that returned first got End-of-RIB with no route.

**The cause.** Only a lost lease, carrier or gateway began a deferral.

**The fix.** A client that fell silent together with a source waits for it. See [the design](../end-of-rib-waits.md). Bugs 1155 and 1157 remain, and so does an outage in one direction after which BIRD closes (`one_way_outage_ends_kept_routes`): its fix caused [bug 1212](bug-1212-two-closes-pass-for-an-outage.md), and was undone.

**The test.** `a_returning_client_waits_for_a_source_only_if_both_were_silent_together`, and the case `outage_beyond_the_gateway_ends_kept_routes`.

**The cost.** If that source is dead, the client's End-of-RIB is `deferral_time` late.
