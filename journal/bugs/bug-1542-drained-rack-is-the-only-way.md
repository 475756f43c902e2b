# Bug 1542: under `routed`, a drained node whose rack alone reaches the spine is no last resort

**Who found it.** A tester of the fixes to the network.

**How it showed.** One of three nodes was drained, and the other two racks lost their links to the spine. All 9 sessions ended. Without the drain none did.

**The cause,** by reading. Probes go between racks, so all fail alike, and no node is proven better ([bug 439](bug-439-drained-node-is-the-only-way.md)). The drained one announces no route by which peers could show that it works.

**The fix.** Not tried. Drained nodes could also be brought back while no node is known to reach the peers (`Doubt::NoProbes`), and kept for as long as only they deliver.

**The test.** The case `drained_rack_is_the_only_way` is expected to fail.
