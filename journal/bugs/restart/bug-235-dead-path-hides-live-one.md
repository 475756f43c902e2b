# Bug 235: a path that End-of-RIB had ended still hid the live one

**Who found it.** A tester of the withdraw barrier.

**How it showed.** A peer with a large table restarted, and did not send some prefixes again. Just after its End-of-RIB another peer withdrew the best path to those.
Clients were sent the dead path, and those from which it is hidden lost the prefix for up to half a second (`dead_stale_path_makes_gap`).

**The cause.** A marker is one message, but it reached the shards as a withdrawal for each route, from a walk that no barrier waited for.

**The fix.** The rule: a marker ends its stale paths in one step, as the end of a session does. Each run of routes in the feed names its refresh epoch, which the shard keeps with the attribute set.
The marker is one more run, in its place among the others, for every node. From then on no decision takes an older path, and the sweep that follows a session's end removes them.
It needs no room in the feed, so no barrier is answered ahead of it. The walk is gone, and so is the look-up by which input overtook it ([bug 125](../deciding/bug-125-dead-path-returns.md)).

What a shard has ended stays ended. So a death by a timer, which a successor might not repeat, is fed only once it has committed, and parsing waits for that commit.

**The test.** `the_shards_hold_only_paths_that_the_peer_has_had_together`, in `session/order_tests.rs`. It draws a peer's messages, restarts and takeovers, and feeds real shards. Wherever those may decide, they must hold a state that the peer has had,
and none earlier than the last. Once the input has been parsed they must hold the newest. The older models in `stale_tests.rs`, and the test of bug 125, now feed real shards too, and ask the same of them as before.

**The cost.** The feed's format changes (version 7 of the protocol). An attribute set takes 12 bytes more in a shard, and is held twice while it has paths of two epochs or families.
A marker that ends some route has the shards search all their routes once, at the pace of a session's end. One that ends none is not fed.

**Wrong guesses.** That barriers could wait for the walk. It takes far longer than the 30 ms of P2, and a peer can ask for any number of walks.

**What an attack found.** While shards still held changes back, a marker could end a path whose replacement was waiting there, and markers could flap a withdrawal to a standstill.
Both went with that mechanism. `resent_path_misses_its_marker` and `refresh_flapper_keeps_withdrawn_route` stay as cases.
