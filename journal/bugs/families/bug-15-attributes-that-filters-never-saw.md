# Bug 15: filters never saw the attributes that we drop

**How it showed.** Routes with AIGP, the Entropy Label Capability or an unknown non-transitive attribute passed `attributes.withdraw` and a policy's `attribute`,
although those named them (`testing/cases/unseen_attributes.py`).

**Cause.** The decoder drops such attributes, and import comes later.

**Fix.** The decoder ends the set with a list of the types and lengths of all that it dropped, also for being malformed or misplaced, or merged as AS4_PATH is. Filters read that list, and import takes it
off when they are done. Types 3, 14 and 15 carry routes and next hops, so no route has them, and a filter that names one is refused.

**Wrong guess.** Keeping the attributes themselves until import would have stored values that nothing reads, and given each route with an AIGP a set of its own.

**Test.** `filters_see_the_attributes_that_are_never_passed_on`, `a_route_keeps_the_types_of_its_dropped_attributes_for_import` and `a_filter_for_an_attribute_that_no_route_has_is_refused`.

**Cost.** Three bytes for each dropped attribute and three for the list, in the Adj-RIB-In and between nodes. A file that filters on 3, 14 or 15 is no longer accepted.

**A second reader** found [bug 95](bug-95-long-list-of-dropped-attributes.md). Also, a saved configuration that filtered on 3, 14 or 15 could no longer be read. Now only a file or a proposed text is refused for that,
which `a_filter_for_an_attribute_that_no_route_has_is_refused` shows. `attributes.max_bytes` was left out: [bug 102](../memory/bug-102-max-bytes.md).
