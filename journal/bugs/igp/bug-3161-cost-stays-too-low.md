# Bug 3161: a kernel cost stayed below every node's metric for good

**Open.** The forms with the writer's death and with a missing `krt_rtt` are mended. That with a crashed daemon is not.

**Who found it.** A tester of connectors, with BIRD.

**How it showed.** Clients kept a PE at 500 in place of one at 50, after one BIRD's crash, the writer's death, or three seconds without `krt_rtt` on one node.

**The cause.** One node could lower a cost, or keep it low with a stale table. A rise needed two witnesses, which were forgotten after 30 s and with the writer.

**The fix.** The nodes' metrics are in the log, a route without `rtt` is outvoted, and one node's fall must last. [The design](../../kernel-costs.md) has the rules.

**Why the rest is open.** A crashed daemon turns the metrics 20, 20, 20 into 20, 500, 500, and its return into 500, 500, 500. So do a core link that one node does not use, and then the failure of that node's own link, where the cost must stay 20. The tables are the same, and the second is plain use. The cost stays too low until a second node shows another rise. In 0.3.0 a new writer also ended it, but that was [bug 3162](bug-3162-cost-changes-with-its-writer.md). A wrong low metric that lasts over 10 s stays in the same way.

**The tests.** The two named `bug_3161_`, `costs_follow_the_igp_and_no_single_nodes_fault_whoever_writes_them` and `kernel_cost_misses_a_rise_that_all_show.py`, whose row `stale` is expected to fail. The first two replace a test which demanded that a new writer ignore a rise on two of three nodes.

**The cost.** One node's fall counts 10 s later.

**A wrong guess.** That a node which alone misses a rise can be taken to follow. That mended `stale`, caused [bug 3402](bug-3402-cost-rises-above-the-nearest-node.md), and was deleted.
