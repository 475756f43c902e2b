# Bug 101: the routes of a session that a change left to time out could leak

**How it showed.** We went through every way in which a change ends a session, after [bug 5](bug-05-leak-of-an-ended-peer.md). Two were left to a timer: a `send_hold_time` below the time for which the
peer has read nothing, and the loss of the last gateway or `on_link` prefix that leads to it. `diff` lists both under `Resets`, so the same change may delete the terms that hold that peer's routes back.

**Cause.** Shards are read under the new rules as soon as the sessions that have been shut out are gone, and these had not ended yet. The first ended at the next tick, or later after a takeover.
The second lasted for its hold time, and did not even begin a policy version.

**Fix.** Both end at once, like all the others, and a change that may leave no way to a peer begins a policy version. Each copy of a session notes what the change has done to it, so a successor ends it too if the owner dies first.

**Test.** `a_session_that_a_change_would_leave_to_time_out_is_shut_out_before_any_read` and `every_change_begins_a_policy_version_and_some_may_end_a_session`. `HOW=stall leak_of_ended_peer` runs it on real processes, but passed once before the fix too: there the tick came first.

**Cost.** A rollback within the hold time no longer saves the sessions of peers that a change has cut off. `diff` had named them before, too.

**Wrong guesses.** A new owner cannot simply end whatever is past the limit: its count includes the outage, in which the peer may have read on. And reads cannot wait for the timer, which stands still for as long as a dead peer is not heard.

A session that `diff` lists under `May end`, and that then fails because of a wrong gateway or a smaller budget, is not covered. Nobody knows beforehand that its routes will go.

**A second reader** read it, and saw the first test fail without the copies' notes. Nothing came of it. The case was not run again.
