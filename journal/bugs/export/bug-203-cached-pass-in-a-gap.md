# Bug 203: a peer could join a cached pass that another node had swept away

**How it showed.** Only a unit test has shown it. A model built for [bug 195](bug-195-given-up-pass-is-sent-again.md) left a stale route after a cursor had come to lie in a gap that another node had made before.
It got there by a way that real nodes do not have, so we looked for one that they do.

**Cause.** A [report](../health/bug-100-unheard-laggards.md) says that a node's other sessions need no tombstone up to some index. But a session may join a cached pass that ends before that index, and that nobody was in when the report was made.
It is then sent a route whose tombstone another node has swept, with no note that it left anybody out. That node refuses the cursor while it lies in the gap, which ends a session at a takeover.
And if the route flaps during the next pass, which so leaves it out, that node takes it for a new one and sweeps it again. After a takeover the client keeps it for good.

All of that is rare. The other node must be short of memory, and the owner must not have swept as far. The chunk must have been asked for every 4 s since before the withdrawal, which is 36 s old, or 8 s in a crowded shard.

**Fix.** A report also names the ends of the old cached passes that can still be joined, unless a session in it holds them. No message has a new form, and export serves the same passes.

**Tests.** `a_peer_that_joins_a_cached_pass_after_another_nodes_sweep_keeps_no_stale_route` in export, which ends with the stale route if the sweep is not told of those ends, and
`an_old_cached_pass_is_told_of_unless_a_session_holds_its_end` in `node/src/memory`. `cached_passes_take_no_room_from_sessions` is beside it, and `the_end_of_a_cached_pass_that_nobody_is_in_reaches_the_report_until_the_pass_expires` in `node/src/exporting` covers the way from the one to the other.

**Cost.** Such a pass pins the tombstones of its routes until 6 s after its last use. A report has up to 101 more entries: ends beyond the oldest 100 are named as one span, which pins all that lies between. A node of an earlier commit names none.

**Not taken.** To join no pass that is over 4 s old would keep clients from sharing a big table. To refuse at a takeover every cursor that has been blurred across a gap would end the sessions of slow clients.
To hold the report's index back would let a peer that keeps reconnecting stop all sweeps.

**Wrong guess.** That the horizon had a part in it. It was zero throughout that seed.

**A second reader** saw the test in export keep the stale route without the fix, and showed no new fault. The rest is by reading.
An end is never slow and is added after the sessions, so a single end can only lower what a slow reader is charged. The one span for ends beyond the oldest 100 can raise it: a slow reader within it is charged for all that it pins, and may be given up sooner. A peer that reconnects cannot keep a pass alive, as the end of its session raises its slot's floor.
Two holes were left, and then mended. Ends beyond the oldest 100 went unnamed (`cached_passes_take_no_room_from_sessions`). And a pass could go stale just after a session had joined it, before that session's cursor was counted,
so an end now outlasts its pass by 2 s (`an_end_outlasts_its_pass_by_two_seconds`). Both tests look at the report, not at a client's table.
