# Bug 229: a session that began after a change got the old next hop or cluster id

**Who found it.** A tester of changes of the configuration.

**How it showed.** Up to 1,543 of its 2,000 routes were sent with the old next hop. After a change of `cluster_id`, its looped routes were reflected (`new_session_gets_old_settings.py`).

**The cause.** Whether an outdated shard may take a new session's routes was judged by a list of settings, which had little but the policies.

**The fix.** For export, the fingerprints of the update groups are compared, which hold all that shapes an UPDATE: also the location and the number of paths. For import, the router's identity and addresses count too.

**The test.** `a_session_that_begins_after_a_change_does_not_get_the_old_next_hop`, and `nor_do_they_get_any_other_setting_that_was_replaced` in `select/tests/policy_versions.rs`.

**The cost.** After more kinds of change, a new session's routes wait until their shards have it.
