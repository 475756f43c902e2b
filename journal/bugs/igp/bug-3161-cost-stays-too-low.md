# Bug 3161: a kernel cost stayed below every node's metric for good

**Mended.**

**Who found it.** A tester of connectors, with BIRD.

**How it showed.** Clients kept a PE at 500 in place of one at 50, after one BIRD's crash, the writer's death, or three seconds without `krt_rtt` on one node.

**The cause.** One node could lower a cost, or keep it low with a stale table. A rise needed two witnesses, which were forgotten after 30 s and with the writer.

**The fix.** The nodes' metrics are in the log, and one node is outvoted in both directions. [The design](../../kernel-costs.md) has the rules, and what they cannot tell apart.

**The tests.** The two named `bug_3161_`, `costs_follow_the_igp_and_no_single_nodes_fault_whoever_writes_them` and `kernel_cost_misses_a_rise_that_all_show.py`. The first two replace a test which demanded that a new writer ignore a rise on two of three nodes.

**The cost.** One node's fall counts 10 s later. If all nodes but one show a rise, the cost rises although that node may truly have kept its metric.

**A wrong guess.** That the witnesses can be forgotten once a stale node is outvoted. A further rise that reached the nodes one by one was then held.
