# Bug 3345: a healthy shadow suspects its own nodes, and a hand-over then skips their check

**Open.**

**Who found it.** A tester of the operator's tools.

**How it showed.** `upgrade run` went ahead although a port had IP source guard.

**The cause.** By reading: A silent cluster starts ingress failovers, and the check skips nodes that attract no traffic.

**What is left.** No fix has been tried. The proposal: Start none while silent, and check every node.

**The test.** `shadow_suspects_its_nodes.py`, which is expected to fail.
