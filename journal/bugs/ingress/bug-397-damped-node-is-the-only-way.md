# Bug 397: A healthy node sits out its damping while no other reaches the peers, and every session ends

**Who found it.** A tester of faults.

**How it showed.** One of three nodes crashed seven times, and so had 20 s to wait. Then the cable from the other two to the router was cut. It was not admitted, and all 16 sessions ended.

**The cause.** Damping gave way to the peers only for nodes in service.

**The fix.** A node that is out of service needs only 2 s of health, if its path works in an IP version that has sessions, while that of no node in service does or all peers are silent (`peers::is_only_hope`).

**The test.** Five rows of `returns_to_service` in the detector's table, and the case `damped_node_is_the_only_way`, also with `FAULT=pause`.

**The cost.** While all peers are silent, a node that keeps failing is let in every 2 s.
