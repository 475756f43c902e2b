# Bug 32: a leader that could grant no lease went on leading

**How it showed.** What the leader of three sent was delayed by 0.44 to 0.92 s, as behind a swelling queue. Every session ended (`leader_grants_no_lease`).

**The cause.** A lease needs a quorum's answers to heartbeats of the last 0.4 s. Stepping down looked only at silence, and there was none. Nor was the
node called slow, since a round trip that varies so much is put down to a queue.

**The fix.** The leader steps down once its quorum has been too late for twice `dead_after_ms`, by the same test that withholds the leases.
It stays if every link between its followers is known to be slow too, as no other leader would do better.

**The test.** `leaders::a_leader_that_is_too_late_to_grant_leases_is_replaced`, in the cluster's tests, and three rows of the detector's table.

**Cost.** None. But the news of the resignation waits in the same queue, so the leases may lapse for a moment before the next leader renews them.

**A wrong guess.** "Step down whenever no lease is granted" would be too much. Leases also need half of the configured nodes, which no leader can help.

**A second reader** reran the case, and delayed the ways of a zone by 0.15 to 1.2 s on virtual time, with and without the leader. No healthy node's lease lapsed.
