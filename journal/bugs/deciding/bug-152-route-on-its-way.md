# Bug 152: `explain` called a route refused that was only on its way

**How it showed.** Asked while a route travelled from its session to its shard, `explain` said "refused on import" of one that policy accepts. The longer the feed's queue, the longer that lasts.

**Cause.** A shard's owner keeps nothing of what it refuses, so every path that a session had and the shard lacked was taken for refused.

**Fix.** The API runs import again on each such path, and says either that it is refused or that it is on its way. Where it cannot tell, it names both: for a peer with a quarantine, and for a policy too long to run in one step.

**Test.** `a_route_on_its_way_to_its_shard_is_not_called_refused` in `stratus/src/api/tests/showing.rs`, for which the bench of whole nodes was given a peer.

**Cost.** One run of import on the main thread for each such path. The answer to the question `Offers` has the source of each path.

**A second reader** planted a panic, a loop, a sleep, an abort and a stack overflow in import, and asked all three nodes to explain each such route as it came in, some 6,000 times. No node died, a bystander kept its session,
and each answer that had the path named both possibilities. The audit's `api`, `planted`, `ops` and `diff`, the scenario `poison` and the case `many_long_paths` passed on real processes.
Only read: one run takes some 15 ms at most, and other requests get their turn after each. But only the room for an answer limits their sum, so hundreds of refused long paths under a long policy could make one `explain` take seconds.
