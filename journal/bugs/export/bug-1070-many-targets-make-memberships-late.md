# Bug 1070: routes with 64 targets delay other PEs' new memberships

**Found** by a tester of sizes.

**Seen.** With one such route in each of 5,000 VPNs, 7 of 12 PEs lacked the routes of new memberships after 33 s.

**Cause.** Such a route was indexed as having every target. So each change of any filter read the whole table, for that PE alone.

**Fix.** Only a decision's first eight targets are indexed with its home. The others are indexed once for the page, and lead to all its homes that have further targets. The PEs then had their routes after 0.1 s.

**Left.** A home still counts as having every target if a decision has 512 or more, or a path has none, or the page's index outgrows its rows. Why some PEs were starved and not only slowed was not traced.

**Test.** `routes_with_many_targets_cost_only_the_filters_that_ask_for_one`, and `many_targets_make_memberships_late.py`.
