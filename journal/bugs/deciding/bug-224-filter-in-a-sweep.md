# Bug 224: a change of export policy just after routes had ended withdrew that table, or leaked it

**Who found it.** A tester of changes of the configuration.

**How it showed.** A peer was cleared, and then filtered. A client lost up to 266,893 of 400,000 prefixes for seconds, though all had another path. If the change deleted a filter, the dead routes leaked. A hold timer, `max_prefixes` and End-of-RIB did the same (`filter_in_a_sweep.py`, `filter_after_an_end.py`).

**The cause.** A change of export alone began no policy version, so its rules met decisions that the sweep had not reached.

**The fix.** [One cut](../../one-cut.md): every change begins a version, and a shard states it only once its dead paths have gone.

**The test.** `new_export_rules_meet_no_route_that_had_ended`, and the search, in `node/src/change_tests`. Two older tests expected no version for a change of export, and now expect one: `every_change_begins_a_policy_version_and_some_may_end_a_session`, whose table now says which changes may end a session, and `earlier_configurations_are_read_with_their_policy_versions_as_far_as_they_fit`.

**The cost.** An export filter takes effect only after the sweeps that are running.
