# Bug 164: counting dead routes after a takeover could hold a thread for seconds

**How it showed.** By timing the walk that the fix of [bug 156](bug-156-dead-routes-counted-at-a-takeover.md) added, outside a cluster, in the tests' optimised build on a busy machine. For 80 peers of 1.1M dead routes each,
it took 0.25 s if each was a tenth past its limit, and 2.6 s if all had to be counted. All of that was one step (I10), and after a second the cluster calls a worker stuck. No run on real processes has shown it.

**Cause.** The count went on until it had an answer, and was charged to no budget.

**Fix.** It is done in slices of at least a shard, out of the session's share of a step. The peer's input waits meanwhile, and so does the end of the refeed, so no verdict changes. A step for those 80 peers now takes 10 ms.

**Test.** `dead_routes_are_counted_in_slices_before_a_new_owner_serves` and `a_peers_input_waits_while_its_dead_routes_are_counted` fail without it. They count steps, and time nothing.
The walk has since gone, and these tests with it. Their successors are `a_new_owner_holds_the_live_routes_against_the_limit_in_one_slice` and `a_peer_at_its_limit_cannot_have_its_dead_routes_walked`.

**Cost.** The work is the same, and a slot that is being taken over, and so any withdraw barrier, still waits for it. The UPDATE that passed the limit stands for up to 256 steps longer.

**Wrong guess.** That the peer could be let off while the count goes on. It could then add an UPDATE for each slice.

**A second reader** tried to hold up a barrier with a hundred announcements that each needed the count. Together they cost one walk: `a_peer_cannot_have_its_dead_routes_counted_twice`.
The rest was only read, and showed no hole: every slice advances by a shard, none waits for another node, and a sweep carries the count on if the peer falls silent. Nothing was timed again.
