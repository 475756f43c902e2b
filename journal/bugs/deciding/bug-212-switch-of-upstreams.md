# Bug 212: one change that ends upstream A and lets B through withdrew nearly the whole table

**Who found it.** The outside tester (finding 3).

**How it showed.** It reproduced at c5913ee: `switch_of_upstreams.py` had 87,893 to 97,828 of 100,000 prefixes withdrawn, in six runs of six. A second tester thought that the promise might not cover it. It does: "each prefix follows either the old rules or the new", and neither leaves the client without a route.

**The cause.** The session ended at once, and its paths were swept from shards that still had the old rules. The new ones came a shard at a time.

**The fix.** [One cut](../../one-cut.md). A session that a change ends is gone only for the shards of that change's version. Its slot says so with `Feed::ShutOut`, after parsing what it had acknowledged. If the shards may lack some of that, or a takeover leaves the reason unknown, outdated shards withdraw nothing until they have the new version.

**The test.** `one_change_may_end_an_upstream_and_let_another_through`, `a_session_that_a_change_ends_takes_no_acknowledged_route_with_it`, `a_session_that_ends_by_itself_during_a_change_is_not_kept` and the search in `node/src/change_tests`; `a_session_that_a_change_ends_has_its_input_parsed_first`.

**The cost.** See [one cut](../../one-cut.md#what-it-costs). The feed has a new message.

**Wrong guesses.** The first fix kept every session that ended during the cut, if the change might have ended it, and took its routes for whole. The second parsed first only if the same change altered import, and never for a lowered limit. A tester showed that every withdrawal then waited for seconds (`busy_peer_ends_in_a_change.py`). That case still fails: it is bug 339.
