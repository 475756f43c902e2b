# Bug 85: a standby parsed the rest of a restarted peer's input in one step

**How it showed.** By reading, and then in a test: a peer's new session could take over the old one's routes while a standby had 3.8 MB of the old one's input left.
We did not measure the stall on real processes.

**Cause.** The standby needs the old session's routes whole when they change hands, so it parses the rest at once. The owner waited only for the shards.

**Fix.** A standby says that it is behind with a restarting session while it has over 64 KiB of it left, and the new session stays in OpenConfirm until it has caught up. The old session gets no more input, so that wait has an end.
What is left for the one step is those 64 KiB, and what the owner confirmed while the standby's word was on its way.

**Test.** `a_restarted_peer_waits_for_a_standby_that_is_behind_with_its_old_session`, in `node/src/sessions/slot/link_tests.rs`, failed before the fix.

**Cost.** A peer that restarts in mid-table may be established a little later, and a withdraw barrier may wait as long. No format changes.

**A second reader** only read this fix: the wait ends when the standby has caught up or is dropped.
