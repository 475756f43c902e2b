# Bug 3346: a hand-over goes to a cluster in which most nodes have no uplink

**Open.**

**Who found it.** A tester of the operator's tools.

**How it showed.** Under `routed` steering it succeeded without a warning, and one death then ended all sessions.

**The cause.** By reading: The check skips nodes that attract no traffic, as one without an uplink does.

**What is left.** No fix has been tried. The proposal: Check every node.

**The test.** `hand_over_to_nodes_without_uplinks.py`, which is expected to fail.
