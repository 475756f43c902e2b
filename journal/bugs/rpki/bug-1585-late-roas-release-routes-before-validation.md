# Bug 1585: late ROAs let routes go before they were validated

**Who found it.** A tester of clients and connectors. It is what the fix of [bug 1251](bug-1251-late-cache-replaces-kept-routes.md) left. Release 0.2.0 does not have it.

**How it showed.** The cache came 17 s after a cold start. A client had 76,000 of 100,000 kept paths replaced by a last resort, for 1.2 s.

**The cause.** One node ended the wait as soon as the ROAs were in the log. No shard had imported the held routes by then. ROAs that came just before the 15 s were over did the same (read).

**The fix.** No node can speak for another's shards. So where a policy validates, only a vote lets unicast routes go. A node answers once it has the ROAs and its decisions on them have committed.
That is the vote that End-of-RIB has, without the wait for peers. Its answers count for no later vote.

**The test.** `one_node_with_roas_lets_no_unicast_route_go_and_an_absent_peer_holds_none_back`, `unicast_routes_wait_for_all_nodes_whose_answers_count_for_no_table`, and the case `late_roas_release_routes_before_validation` in both forms.

**The cost.** If a policy validates and a restart takes over 15 s, unicast routes wait for one more vote, even if the ROAs came in time.
