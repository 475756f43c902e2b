# Bug 1401: the end of another outage ends kept routes

**Who found it.** A second tester of the fixes in the IGP and RPKI.

**How it showed.** A client with Restart State got End-of-RIB with 520 of 1,000 routes.

**The cause.** All outages share one partial restart, whose end releases such peers (read).

**The fix.** That of [bug 1348](bug-1348-second-young-client-does-not-wait.md). The limit of 20 s from [bug 1347](bug-1347-growing-feed-holds-a-rebooted-router.md) had the same effect. It no longer holds while a source sends a table that will end with End-of-RIB. RFC 4724 section 4.1 waits for the same sources.

**The test.** `a_restarting_peer_waits_long_only_for_a_table_that_ends_with_end_of_rib`, and the case `anothers_outage_ends_kept_routes`.

**The cost.** A restarting router waits for as long as such a table grows, for 150 s at most by default.
