# Bug 230: during a change of import, a route whose backup is hidden was kept for seconds

**Who found it.** Two testers, apart.

**How it showed.** Such withdrawals took up to 5.1 s, and plain ones 0.2 s (`hidden_route_kept_in_a_change.py`, `hidden_withdrawal_in_reimport.py`).

**The cause.** Shards were read faster than their paced reviews went. One that waited for its review reported no barrier, and export waits for the shard that is furthest behind.

**The fix.** The next shard is read only when the last has been reviewed, and a shard reports barriers during its review. A decision that lacks the path of a new session is marked as provisional, and holds up no other.

**The test.** `a_hidden_route_waits_for_no_review_of_a_change` and `nor_does_it_wait_for_the_routes_of_a_new_session_to_be_read`, which a tester of the first fix showed with `mute_shard_keeps_hidden_routes.py`. Two tests in `select/tests/policy_versions.rs` expected no batch after a route was left out. The same decision may now be repeated as provisional, so they compare the best path instead.

**The cost.** A change of import takes longer: 13.7 s instead of 11.7 s with four million paths on four cores. [Two cases](../../one-cut.md#what-is-left) remain in which such a withdrawal waits.
