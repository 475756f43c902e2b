# Bug 3322: GoBGP keeps routes that are withdrawn beside one that it cannot read

**Open.**

**Who found it.** A tester of connectors.

**How it showed.** Despite `software`, it kept 48 to 115 of a dead peer's 200 routes. The unreadable one was a BGP-LS default prefix, an odd ESI or a long flowspec rule.

**The cause.** By reading: GoBGP ignores the whole UPDATE, and those routes have no packing class of their own.

**What is left.** No fix has been tried. The proposal: Give them one, or withhold them.

**The test.** `gobgp_keeps_routes_withdrawn_beside_an_unreadable_one.py`, which is expected to fail.
