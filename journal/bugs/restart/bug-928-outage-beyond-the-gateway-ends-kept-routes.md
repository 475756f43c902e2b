# Bug 928: an outage beyond the gateway ended kept routes

**Who found it.** A tester.

**How it showed.** A client that returned first got End-of-RIB with no route.

**The cause.** Only a lost lease, carrier or gateway began a deferral.

**The fix.** A client that fell silent together with a source waits for it. See [the design](../../end-of-rib-waits.md).
If only our packets are lost, BIRD's BFD expires and it closes without a cause. So a close counts as silence if BFD was up, and the peer has acknowledged nothing for its detection time. Without that last condition, this caused [bug 1212](bug-1212-two-closes-pass-for-an-outage.md).

**The test.** `a_returning_client_waits_for_a_source_only_if_both_were_silent_together`, `a_close_counts_as_silence_if_nothing_shows_that_the_router_has_heard_us`, and the cases `outage_beyond_the_gateway_ends_kept_routes` and `one_way_outage_ends_kept_routes`.

**The cost.** If that source is dead, the client's End-of-RIB is 24 s late. So it is if both have BFD and close within 4.5 s of each other while neither is sent anything. A source that returns later than that limit is not awaited.
