# Bug 243: just after shards had moved, clients were sent paths of a session that had ended

**Who found it.** A tester of changes and moves.

**How it showed.** After a crash or a drain, B ended its session, and 0.1 s later A withdrew. A client was sent up to 7,739 of B's paths, which it had never had (`ended_path_after_a_read.py`).

**The cause.** There were two. A shard gave a route that awaited a barrier one last decision with the paths of ended sessions, and after a read every route awaited one.
And B's end waited in its node's channel behind up to 1 MB of routes for the new shards, while A's withdrawal came by another.

**The fix.** No path that the shard knows to be dead is ever chosen ([one quiet barrier](../../one-quiet-barrier.md)). An end also goes beside a channel that has a backlog (`node/early_end.rs`), and counts at once
while new shards are being read. Routes of that session which are still on their way then void the running barrier.

**The test.** `a_change_of_an_ended_session_is_not_decided_after_the_peers_next_session`, `an_end_that_overtakes_a_read_counts_at_once_and_for_good` and `no_barrier_counts_that_has_lost_routes_to_such_an_end`.

**The cost.** One more message, in version 7 of the protocol.

**What is left.** A switch to a backup waits for nothing (P2), so a shard can still choose a path whose end or withdrawal is on its way. That takes as long as any change does: a withdrawal, unlike an end, still waits behind a read.

**Wrong guesses.** That switches could wait for a barrier while shards are read. It would delay every switch in every failover, and keep the withdrawn route for just as long.

## Its return

A run of all cases on a busy machine failed this one in three runs of seven, during drains.

**The cause.** Shards had since been given standbys, and a joiner reads its shard in the background before it owns it. An early end still counted only while an *owner* read.
A trace showed it arrive after 4 ms and be ignored, while the channel held up to 250 KB of such reads and brought the end 30 ms later. Starved nodes take longer than the case allows.

**The fix.** An early end counts during any read. Reads can now last long, so the routes that it overtakes no longer void the barrier. They count as cut off, which leads to an ACK pause if peers keep it up.

**The test.** `bug_243_an_end_that_overtakes_a_background_read_counts_too`. With the case's margin cut to zero, dead paths went out in 5 of 20 drains before the fix, and in none of 20 after it.
With its usual margin and eight busy loops on its four cores, that was 1 of 17, and none of 16.

**Wrong guesses.** That the session's slot moved between its end and the news of it.
