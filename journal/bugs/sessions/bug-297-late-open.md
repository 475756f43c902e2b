# Bug 297: the late OPEN of a collision's loser reset the established session

**Who found it.** A tester of graceful restart.

**How it showed.** Two calls crossed at a router's start, and the router's own lost its packets for a while. Its OPEN had the Restart State bit, and displaced the session (`late_open_resets_session`).

**The cause.** That bit alone made the connection count as a restart, although it was open before the session began.

**The fix.** A connection that is older than its rival is never a restart. [Bug 315](../restart/bug-315-crossed-calls.md) is the same with the calls the other way round.

**The test.** `the_late_open_of_a_call_that_crossed_ours_is_no_restart`.

**The cost.** None.
