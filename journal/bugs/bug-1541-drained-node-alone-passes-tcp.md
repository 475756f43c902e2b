# Bug 1541: a drained node that alone passes TCP is no last resort

**Who found it.** A tester of the fixes to the network.

**How it showed.** One node was drained, and the others' link dropped TCP but passed probes. All 17 sessions ended (P8). Without the drain none did.

**The cause.** Only a proven fault brings a drained node back ([bug 439](bug-439-drained-node-is-the-only-way.md)), and ingress never fails over to one.

**The fix.** Not tried. Silence is the only sign of this fault, and dead peers or an outage of the router give the same. To act on it would put ingress on a machine that the operator is working on, as under [bug 434](bug-434-drain-to-racks-on-trial.md).
Doing so only while no peer at all answers would risk little, and is what is left to try.

**The test.** The case `drained_node_alone_passes_tcp` is expected to fail.
