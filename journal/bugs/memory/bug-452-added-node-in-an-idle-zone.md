# Bug 452: a node that is added to a zone in which no node works is not judged

**Who found it.** A tester of the fix for [bug 419](../maintenance/bug-419-zones-set-while-a-node-is-away.md).

**How it showed.** Nine nodes in three zones were 35% full of long attributes. One file replaced all machines of a zone, or a node was added while its zone was dead or drained. The first new one got a copy of every session, and up to eleven idle feeds were closed (P7).

**The cause.** A zone counted as new only if its name was.

**The fix.** It does if no node that stays is at work in it.

**The test.** `a_zone_in_which_no_node_works_is_judged_like_a_new_one`, the test after it, and the case `added_node_in_an_idle_zone_closes_feeds`.

**The cost.** A lost zone of a full cluster must be rebuilt with `--start-together`, or with a larger budget.
