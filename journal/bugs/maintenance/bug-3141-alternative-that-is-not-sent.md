# Bug 3141: a drain counted an alternative that export withholds

**Mended.**

**Who found it.** Two testers of everyday operation.

**How it showed.** With an RD for each PE, with ADD-PATH, or with a backup that was announced late, `peer drain` said that every route had an alternative. A client whose policy rejects it had nothing once the PE was off.

**The cause.** The list came from the Loc-RIB's best paths. The guard saw only prefixes that the drain itself takes away, and ran only beforehand.

**The fix.** Each update group is judged by what it is sent with the drain and without the router, before the change and after the last receipt. [The design](../../drain-all-clear.md) has the rule and its cost.

**The test.** The search `a_drain_lists_just_the_routes_that_some_client_then_lacks`, and the case `drain_counts_an_alternative_that_is_not_sent.py`.

**A test that was wrong.** `drains_and_own_routes.py` expected a route whose only alternative has NO_ADVERTISE to be missing from the list. It now expects it there.
