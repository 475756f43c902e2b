# Bug 570: a withdrawal overtook the route of a MAC that had moved

**Seen.** A MAC was announced under a new route distinguisher, and withdrawn under the old one after that had been acknowledged.
When a node was killed meanwhile, clients had 10 to 60 gaps among 13,376 changes ([the runs](../../outside-check.md#families-answers-and-the-interface)).

**Cause.** Both routes are in one shard, and the withdraw barrier brings the new one there. But it could still be undecided, in four ways:
it waited in the dirty queue; a new owner's review had not reached it; it was parked as contested; or outdated import rules had left it out.

**Fix.** All of it holds for EVPN alone (`TableFormat::can_move`).

- A barrier finishes only when the routes that were queued at its last answer have had their turn. That is a fixed count, so steady input keeps no withdrawal away.
- A shard withdraws nothing before a barrier that began after its own thorough review, nor while it has left routes out.
- A contested route is not parked, as [no family's is any more](../../contested-routes.md). The limit of 16 fallbacks still parks one, but clients then hold an earlier decision of it, and so have no gap.

An index of the routes that differ only in their distinguisher would let a withdrawal decide those at once, with no wait. It was dropped on paper:
a gateway's MAC, or a private prefix, has thousands of such routes, and each withdrawal would walk them all.

**Test.** `rib/src/select/tests/moves.rs`. Without the fix its three tests find 200 to 800 gaps among 2,000 MACs. The fourth way has no test.
