# Bug 228: after a change and its rollback, a peer that was behind was sent routes that neither allowed it

**Who found it.** A tester of changes of the configuration.

**How it showed.** Six stalled upstreams were each announced 200 forbidden routes (`rollback_leaks_to_slow_peer.py`).

**The cause.** That of [bug 211](../export/bug-211-cached-table-of-old-policy.md). The peer never saw its rules change, and followed the passes that were cached for another group meanwhile.

**The fix.** The same.

**The test.** `a_peer_that_missed_a_change_and_its_rollback_is_sent_nothing_of_that_time`.

**The cost.** None beyond that of bug 211.
