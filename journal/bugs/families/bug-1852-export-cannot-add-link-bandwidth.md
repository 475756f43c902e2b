# Bug 1852: a link bandwidth that an export term added never reached an eBGP peer

**Who found it.** A tester of policies.

**How it showed.** `config check` accepted the term, and the peer got the route without the community (`export_cannot_add_link_bandwidth.py`).

**The cause.** All non-transitive extended communities were removed after the policy had run.

**The fix.** A run of a policy reports those that its terms add, as it reports a MED, and they stay. Removing the others before the policy would have hidden them from its conditions.

**The test.** The case, and `bug_1852_a_non_transitive_community_leaves_the_as_only_if_our_export_term_adds_it`.
