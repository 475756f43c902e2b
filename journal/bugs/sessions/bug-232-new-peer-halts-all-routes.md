# Bug 232: turning up one peer stopped other peers' changes for 5 s

**Who found it.** A tester of changes of the configuration.

**How it showed.** A peer was added with an import policy, and connected at once. Some 300 of a bystander's 2,300 announcements took over a second (`new_peer_halts_all_routes.py`).

**The cause.** Adding the peer had all shards read again, and one route of a session that was newer than a shard's rules halted the whole shard until its turn.

**The fix.** A change that leaves the import of all running sessions alone needs no read. And an outdated shard leaves such a route out and goes on: it only keeps any peer from losing that prefix, and is read ahead of others.

**The test.** `a_new_peer_stops_no_other_prefix` and `adding_a_peer_needs_no_read`.

**The cost.** None. The withdrawal of a prefix that the new peer has announced too [still waits](../../one-cut.md#what-is-left) for its shard.
