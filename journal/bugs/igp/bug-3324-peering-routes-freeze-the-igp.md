# Bug 3324: a dead PE's BGP-LS route for peer engineering froze all costs

**Mended.**

**Who found it.** A tester of connectors.

**How it showed.** A PE with graceful restart had exported only its eBGP speaker. When it died, it stayed best for its Restart Time, although both producers had withdrawn its link.

**The cause.** Every BGP-LS route made its peer a source of the topology, and the end of a source's session freezes the costs.

**The fix.** A finished read has only the routes that say something of an IGP. So such a peer is no source, originator or loading producer either.

**The tests.** The search in `igp/search.rs` now has such a route in every read, and `dead_edge_with_peering_routes_freezes_the_igp.py`.

**The cost.** None.
