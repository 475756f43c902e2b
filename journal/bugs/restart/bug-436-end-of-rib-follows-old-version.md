# Bug 436: after one change of both import and export, End-of-RIB lacked routes that the new rules allow

**Who found it.** A tester of the core. It is [bug 373](bug-373-end-of-rib-follows-old-rules.md) by another way.

**How it showed.** A change renamed a community on both sides, or raised `add_path.send`. Slow clients got End-of-RIB 14 to 28 s after `apply` had returned, without up to 128 of 200 flapping routes (`end_of_rib_follows_old_version`).

**The cause.** A review compared how two update groups send the same decision. A transition and the rules after it both hide the old decision, and both send the new one.

**The fix.** If a route has been decided under a later version since, the review also compares the decision that the peer may hold with the present one. The marker awaits each path that only the latter gives.

**The test.** `a_marker_awaits_a_route_that_is_let_through_as_it_is_decided_under_a_new_version`.

**The cost.** A route that was hidden and has merely changed across a version is awaited too, and such a change counts as one of the eight. After those eight, this comparison is not made. No format changes.
A route that only import lets in is new to a table that has begun, and may follow its marker ([bug 425](../export/bug-425-first-table-of-old-import.md)).
