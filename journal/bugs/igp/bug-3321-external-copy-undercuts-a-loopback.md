# Bug 3321: an external copy of a loopback undercut its intra-area route

**Mended.**

**Who found it.** A tester of connectors.

**How it showed.** A router near the root redistributed a PE's loopback into OSPF, and clients moved to that PE, which was the farthest.

**The cause.** A prefix's cost was the lowest of all its advertisers', whatever the type of route.

**The fix.** Among the advertisers that are reached, the type counts first: intra-area, inter-area, external type 1, and type 2 by its own metric (RFC 2328 section 11).

**The tests.** `bug_3321_the_type_of_a_route_counts_before_its_cost` and `redistributed_loopback_undercuts_the_igp.py`.

**The cost.** Eight bytes for each advertiser.

**A wrong guess.** That the origin by which roots are found could serve. In IS-IS an external route competes by its metric, and only one that was leaked down ranks lower (RFC 7775 section 3.3).
