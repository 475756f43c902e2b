# Bug 3162: draining or restarting the writer moved best paths

**Mended.**

**Who found it.** A tester of connectors, with BIRD.

**How it showed.** One node's link to a PE failed, which rightly changed nothing. A later drain of the writer moved all prefixes to another PE.

**The cause.** Only the writer's memory said that the rise was held. A new writer took the lowest metric as soon as it saw every node.

**The fix.** [The nodes' metrics are in the log](../../kernel-costs.md), with their times. The writer keeps only its last reads, and without them merely waits longer.

**The tests.** `bug_3162_a_new_writer_holds_the_rise_that_the_last_one_held`, both searches in `igp/kernel/search.rs`, which replace the writer at random, and `kernel_cost_changes_with_its_writer.py`.

**The cost.** Every node keeps 40 bytes for each node and prefix, and a change of one node's metric is a commit even if no cost changes.
