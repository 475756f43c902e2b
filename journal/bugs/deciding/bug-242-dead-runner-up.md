# Bug 242: a path that End-of-RIB had ended was advertised again

**Who found it.** The random history of a tester of export.

**How it showed.** One marker ended both of an ADD-PATH peer's paths to a prefix. If the shards had been read again before, clients were sent the worse path, and then the withdrawal (`dead_runner_up`).

**The cause.** The marker came as two withdrawals, and the shard decided between them.

**The fix.** That of [bug 235](../restart/bug-235-dead-path-hides-live-one.md): both paths end in one step. Also, a frame of the feed now ends only between two UPDATEs, so the withdrawals of one are taken together.

**The test.** `the_shards_hold_only_paths_that_the_peer_has_had_together`, and `no_frame_ends_among_the_withdrawals_of_one_update`.

**The cost.** A frame can be larger than before, by one UPDATE's routes, and by 96 KiB at most.
