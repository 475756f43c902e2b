# Bug 3320: a drained link kept its IPv6 topology's cost

**Mended.**

**Who found it.** A tester of connectors.

**How it showed.** A link got IS-IS's highest metric in the default topology, and clients kept the PE behind it.

**The cause.** An unusable link forgot its topology, and lost to any metric in another one.

**The fix.** It keeps its topology. Another topology's metric does not count for a link that is drained in the default one. A parallel link still does.

**The tests.** `bug_3320_another_topology_does_not_revive_a_drained_link` and `ipv6_topology_revives_a_drained_link.py`.

**The cost.** IPv6 next hops go round that link too, as both families use the same costs.
