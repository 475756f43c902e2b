# Bug 39: timers shorter than a round trip let no leader be elected

**How it showed.** Three nodes 50 ms apart accepted `heartbeat_ms = 5` and `dead_after_ms = 20`. After the leader restarted there never was another,
so the settings could not be taken back (`timing_locks_cluster`).

**The cause.** Heartbeats flow without waiting for answers, so a leader in office does not mind the distance. An election does: a term ended before its
votes were back, and a successor's turn before its request had arrived. A winner would have stepped down before its first heartbeat was answered.

**The fix.** Each of those waits is longer by the round trip that the nodes measure anyway, up to 0.4 s. The settings are not refused, since they work now,
and since the distance can grow after they are applied.

**The test.** `leaders::timers_shorter_than_a_round_trip_still_let_a_leader_be_elected`, in the cluster's tests, with round trips of 50 to 200 ms. It also
starts all nodes again with those settings on their disks.

**Cost.** Between distant nodes, each successor that fails to act, and each split vote, costs one round trip more.

**A wrong guess.** Backing off from term to term would not do alone. Each winner ends the backoff, and then steps down.

**A second reader** read the fix and reran the case, which passed.

**A second reader** tried the shortest timers on two to five nodes of which some or all were far, with round trips up to 380 ms, and killed the leader three times in each. Another was always elected.
