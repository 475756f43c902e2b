# Bug 270: A slow peer's lag starts again from 0 whenever its session moves

**Who found it.** A tester of the commands and the API.

**How it showed.** A client had read nothing for 10 s. Its owner was drained, and its lag was given as 1 s (`lag_after_a_move`).

**The cause.** The lag was cut off at the time since the move, as a first table is not owed from before its session. It was also cut off at ten minutes, and at the start of the owner's process.

**The fix.** It is cut off at the session's uptime instead. Old marks are thinned and not dropped, so a lag of any length is right to 1%. A node that joins, or returns to service, asks the others how old the decisions are.

**The test.** `a_lag_outlasts_a_move_to_a_node_that_has_just_started_and_an_hour_of_churn` and `a_restarted_node_learns_how_old_the_decisions_are`.

**The cost.** One more question between nodes. Like the uptime, the lag of a first table that has moved trusts the nodes' time of day.
