# Bug 1780: thousands of clients that each originate routes never got their table

**Seen.** 4,800 clients with 60 prefixes each had not finished after 84 s, in three runs of three. 0.2.0 took 37 to 41 s.

**Cause.** The fix of [bug 902](bug-902-changes-wait-for-a-slow-table.md) split each client's view into hundreds of ranges, which every copy of its session read several times a second.
With that mended, the fix of [bug 149](../flow/bug-149-flood-outruns-export.md) still costs 12 to 15 s, as it holds two feeds back for the few clients that have connected first. Sparing them that broke P3 ([bug 1900](../flow/bug-1900-flood-passes-beside-first-tables.md)).

**Fix.** A node's ranges are shared by the peers that are behind. [The design](../../ranges-in-a-crowd.md) has the figures and the costs.

**Test.** `a_trickle_that_overtakes_a_thousand_first_tables_stays_within_the_nodes_ranges` counts 107,000 pins at 4833e38c, and allows 54,000.
