# Bug 3401: a removed node's metric decided best paths for good

**Mended.** No release had it. It came with the fix of [bug 3162](bug-3162-cost-changes-with-its-writer.md).

**Who found it.** A tester of the fixes, with BIRD.

**How it showed.** After `node remove` of the nearest node, the cost stayed 0 while all nodes showed 40, also under a new writer.

**The cause.** The log kept an absent node's metric until the next rise, and did not tell a removed node from a dead one.

**The fix.** Only the nodes of the configuration have metrics.

**The tests.** `bug_3401_a_removed_nodes_metric_counts_no_more` and `removed_node_keeps_its_cost.py`.

**The cost.** Removing the nearest node moves best paths at once. In 0.3.0 it did so with the next writer.
