# Bug 463: a next hop that was not listed cost 0, and won

**How it showed.** After rustbgpd's issue 631. A new edge that a location's `costs` lacked drew that location's traffic from every listed exit (`unlisted_next_hop_is_nearest`).

**The cause.** `default_cost` was 0 unless set, in `[igp]` and in each location.

**The fix.** It is the highest cost, as RFC 9107 section 3.1 ranks a path whose cost is unknown last. A table with no costs at all still shows 0, as all its next hops tie.
Inheriting `[igp]`'s default would have mended only locations, and would compare costs that are counted from different places.

**The test.** `a_next_hop_that_is_not_listed_ranks_last_unless_it_is_given_a_cost`. Tests that relied on 0 now set it.

**The cost.** A saved configuration with `costs` and no `default_cost` may choose other paths after the upgrade.
