# Bug 269: Sessions that end when the cluster starts afresh have no event, no last error and no count

**Who found it.** A tester of the commands and the API.

**How it showed.** Two of three nodes crashed, and the cluster started afresh. No event, last error or count told of the sessions' end (`lost_sessions_leave_no_trace`). Nor did one when a slot was given up.

**The cause.** Only a session's owner noted its end, and these have none.

**The fix.** The event that a session began or moved names the life of its slot. If that is a peer's last word, and the slot has begun another life, the leader writes the end and counts it.
A peer that is back before the leader has noticed, which takes under half a second, gets no such event. Nor does any if all nodes have restarted.

**The test.** `a_session_that_is_lost_with_its_copies_has_an_event_an_error_and_a_count`.

**The cost.** None.
