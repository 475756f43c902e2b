# Bug 1103: discarded communities kept a dead route best

**Who found it.** A tester.

**How it showed.** With `attributes.discard = [8]` no route got LLGR_STALE.

**The cause.** The filter ran before import looked for the mark.

**The fix.** Import looks first.

**The test.** `the_stale_mark_outlasts_a_filter_that_discards_communities`, and the case `discarded_communities_keep_a_dead_route_best`.

**The cost.** None.
