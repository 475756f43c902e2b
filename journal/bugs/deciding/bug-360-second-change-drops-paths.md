# Bug 360: after two overlapping changes, a new session's restart or refresh took its best paths away

**Who found it.** A tester of the fixes of changes.

**How it showed.** A peer connected during a change of import, and a second change followed. When that peer restarted gracefully, clients were switched to the backup for up to 4 s (`second_change_drops_a_new_sessions_paths`).

**The cause.** Whether an outdated shard leaves a new session's routes out was judged against the newest rules, so the second change turned the answer round. The shard then had that session's paths, and missed their changes.

**The fix.** It is judged once, when the session begins, for each version that some shard still has (`select/store.rs`).

**The test.** `a_session_that_an_outdated_shard_has_let_in_stays_in_after_another_change`.

**Tests that changed.** `the_routes_of_a_new_session_get_no_export_policy_that_was_replaced_before_it_began` replaced export rules within a policy version, which no change does any more, and after the session had begun.
It now does so with a new version, and expects the same of a session that begins after that.

**The cost.** A session that is left out stays so after a rollback, until its shards have been read.
