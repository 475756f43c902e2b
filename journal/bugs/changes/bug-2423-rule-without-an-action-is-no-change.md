# Bug 2423: a flowspec rule without an action is shown as no change

**How it showed.** `route add ipv4-flowspec:proto=17` said "No setting changes", and added the rule.

**The cause.** The difference lists keys, and that entry has none.

**The fix.** An empty entry of `[route]` is listed as `{}`.

**The test.** `a_rule_without_an_action_is_a_change`.
