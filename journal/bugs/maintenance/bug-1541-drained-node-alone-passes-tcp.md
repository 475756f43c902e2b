# Bug 1541: a drained node that alone passes TCP is no last resort

**Who found it.** A tester of the fixes to the network.

**How it showed.** One node was drained, and the others' link dropped TCP but passed probes. All 17 sessions ended (P8). Without the drain none did.

**The cause.** Only a proven fault brings a drained node back ([bug 439](bug-439-drained-node-is-the-only-way.md)), and ingress never fails over to one.

**Why it stayed open.** Silence is the only sign of this fault, and dead peers or an outage of the router give the same. To act on it would put ingress on a machine that the operator is working on, as under [bug 434](bug-434-drain-to-racks-on-trial.md).

**The first attempt.** [A drained node was brought back](../../../experiments/recall-drained-nodes.patch) while no peer at all answered, and kept while it was trusted more than the others (`RECALL=1541`). The case then passed in 3 runs of 3.
In the simulator one of three nodes was drained, and the hold time was 9 s:

| runs of 12 | as it is | with the rule |
| --- | --- | --- |
| `link`: the others' ports drop TCP, and a session ends | 12 | 3 |
| `routed`: the same | 6 | 3 |
| all ports drop everything for 1.5 to 5 s, and the node is brought back | 0 | 12 |
| a session ends after that, also if that node then dies or stays cut off | 0 | 0 |

So it helps, but at short hold times often too late, and any outage of the router puts work on a machine that the operator may be about to stop. So would a cluster's only peer by falling silent.
It was not tried with full tables, nor beyond the minute for which the evidence against the others lasts.

**The fix.** A drained node [is recalled while no peer answers](../../peer-check.md), and its drain resumes only through a check.

**The test.** `a_drained_node_works_while_only_its_port_passes_tcp`, and the case `drained_node_alone_passes_tcp`.
