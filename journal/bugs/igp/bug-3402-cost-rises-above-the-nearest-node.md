# Bug 3402: a cost rose above a sound node's metric for good

**Mended.** No release had it. It came with the fix of [bug 3161](bug-3161-cost-stays-too-low.md).

**Who found it.** A tester of the fixes, with BIRD.

**How it showed.** The metrics 0, 20, 20 became 0, 500, 500, and the cost 480. The client left for a PE at 50, and a flap of one node's link moved it back.

**The cause.** A node that alone missed a rise was taken to have a dead daemon. A node with a path of its own looks the same.

**The fix.** That rule is deleted, and the lowest metric counts.

**The tests.** `bug_3402_a_rise_that_spares_the_nearest_node_changes_no_cost`, the search in `igp/kernel/search.rs`, which had left such a change out, and `cost_rises_above_the_nearest_node.py`.

**The cost.** Bug 3161 is open again for a crashed daemon.
