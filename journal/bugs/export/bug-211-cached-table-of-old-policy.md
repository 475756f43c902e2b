# Bug 211: after a change, new peers' first tables had a route that both configurations forbid them

**Who found it.** The outside tester (finding 2).

**How it showed.** One change moved a filter from export to import. It reproduced at c5913ee: with `cached_table_of_old_policy.py` all nine new peers were sent the route, in three runs of three. That breaks O14 and O46.

**The cause.** A cached pass is named by how its routes are sent, and not by the rules that imported them. A peer whose new rules were another group's old ones joined that group's first table from before the change.

**The fix.** Export drops all cached passes whenever update groups may have changed, which is when a change begins and when it is through. That also mends bugs 227 and 228, which a higher floor for first tables would have left.

**The test.** `a_first_table_that_was_cached_before_a_change_is_not_served_after_it`, and the search beside it, in `node/src/change_tests`.

**The cost.** Passes that are under way at a change are encoded again from where their sessions are.
