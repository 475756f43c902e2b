# Bug 267: After a pause, a node's `events` have wrong times and a wrong order, and lack some, for good

**Who found it.** A tester of the commands and the API.

**How it showed.** After a pause of 4 s a node listed a session's end before its start, dated events at its waking, and lacked a version of the configuration for good (`events_after_a_pause`).

**The cause.** An event was dated by its age when it arrived, and sent only once. And each node made its own events about the cluster, from whatever maps it happened to see.

**The fix.** Each event has one author and is never changed: the owner for a session's, and the leader for the cluster's. The leader also leaves the facts that it has told of, so the next goes on from there.
Nodes compare what they have by each author's last number, and copy the rest from whoever has it: in the background, and again before an answer. They order events by a clock that each puts forward to any other's,
which a late message cannot spoil. If no other node answers, `events` is refused (`events_are_stale_without_a_word`).

**What is left** is [bug 376](bug-376-copy-of-events-breaks-off.md).

**The test.** `every_node_has_the_same_events_after_a_cut_and_a_change_of_leader`, and the model `all_nodes_come_to_have_the_same_however_reports_travel`. `a_restarted_node_learns_the_past_once_whatever_the_clocks_say` was rewritten
for the new types. It asks for the same order with clocks an hour apart, in both directions, and now on both nodes.

**The cost.** An event's time is now by its author's clock, as in that node's log, and no longer by the clock of the node that answers. `events`, `show peer` and `show summary` ask every node once more, and wait up to 0.2 s for a silent one.
Idle nodes compare their events every 10 s. While the leader's API is stuck, the cluster's events wait. The questions about events have changed (protocol 8).
