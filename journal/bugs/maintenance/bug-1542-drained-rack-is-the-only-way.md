# Bug 1542: under `routed`, a drained node whose rack alone reaches the spine is no last resort

**Who found it.** A tester of the fixes to the network.

**How it showed.** One of three nodes was drained, and the other two racks lost their links to the spine. All 9 sessions ended. Without the drain none did.

**The cause,** by reading. Probes go between racks, so all fail alike, and no node is proven better ([bug 439](bug-439-drained-node-is-the-only-way.md)). The drained one announces no route by which peers could show that it works.

**The first attempt.** [Drained nodes were brought back](../../../experiments/recall-drained-nodes.patch) while no node was known to reach the peers (`Doubt::NoProbes`), and kept while only they delivered (`RECALL=1542`).
The case, whose hold time is 30 s, then passed in 2 runs of 2.

It was shelved. In the simulator, with a hold time of 9 s and two ports that drop everything, a session ended in 12 runs of 12 with the rule and without.
And every outage of all ports, from 1.5 s on, brought the drained node back (12 of 12), though no session ended for that. See also [bug 1541](bug-1541-drained-node-alone-passes-tcp.md).

**The fix.** A drained node [is recalled while no node is known to reach the peers](../../peer-check.md). The story of the two ports loses sessions without a drain too.

**The test.** The case `drained_rack_is_the_only_way`.
