# Bug 306: a node waited for the hold time of a session that had long ended

**Who found it.** A tester of the operator's commands.

**How it showed.** A peer with no hold timer had once connected. Without a majority, a node then ignored SIGTERM for 18 hours.

**The cause.** The longest hold time was only ever raised.

**The fix.** It falls to what the nodes report, once there has been a leader for 2 s in which none reported more, and the owners of all slots are in service and heard.

**The test.** `the_hold_time_of_a_session_that_has_ended_…`, and the case `ended_session_keeps_node_running`.

**The cost.** None.
