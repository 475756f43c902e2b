# Bug 269: Sessions that end when the cluster starts afresh have no event, no last error and no count

**Who found it.** A tester of the commands and the API.

**How it showed.** Two of three nodes crashed, and the cluster started afresh. No event, last error or count told of the sessions' end (`lost_sessions_leave_no_trace`). Nor did one when a slot was given up.

**The cause.** Only a session's owner noted its end, and these have none.

**The fix.** The event that a session began or moved names the life of its slot. If that is the peer's last word in that life, and the slot has begun another life, the leader writes the end and counts it.
If the peer is back by then, the end is put before its new session; a first fix missed those (`quick_return_leaves_no_trace`). If all nodes have restarted, nothing is left to tell of.

**The test.** `a_session_that_is_lost_with_its_copies_has_an_event_an_error_and_a_count` and `a_loss_is_told_before_the_session_that_has_followed_it`.

**The cost.** None.
