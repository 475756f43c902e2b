# Bug 1514: a burst from before a session took half of its ranges

**Who found it.** A tester of the fix of [bug 1300](bug-1300-new-routes-wait-for-a-slow-table.md). No release had it.

**How it showed.** 600 routes appeared 3 s before a slow client connected. It later lacked 18 of 220 single changes after 30 s (`old_burst_holds_single_changes.py`).

**The cause.** A timer of one minute stood for "since the session began".

**The fix.** A burst counts only if it came after this node began to serve the peer. The timer is gone.

**The test.** `a_burst_from_before_a_session_takes_none_of_its_ranges`, and the case.

**The cost.** After a takeover, an earlier burst waits for its turn.
