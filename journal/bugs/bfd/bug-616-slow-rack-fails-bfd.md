# Bug 616: under `routed`, a node that hears late can fail live peers' BFD

All that reaches one node from its rack is delayed by 400 ms. Its uplinks fail, it loses its doors, and the uplinks return while it is still slow.
About 1.3 s after their BFD is up, one to three of twelve live peers, at 100 ms × 3, get the Cease "BFD is down".

**The cause.** A node that has lost its role announces again once its uplink is back. It drew the peers' flows, which made a gap as long as the delay, but the roll call asked only nodes with a role.

It showed in 4 of 4 runs in which that node had just been through other faults, in 1 of 3 after a loss of packets alone, and in 0 of 3 with only the delay. It did not show in one run with one door, nor in one with three.

**The fix.** Commit b527e02e asks every node that is not draining. It is in release 0.2.0, but the lists went on calling the bug open.
With that one line undone, the case and a loop of just its loss and delay both failed at the first delay. As it is, the case passed, as did four turns of that loop, and three with 0.2.0.

**The test.** `under_routed_a_node_that_has_lost_its_role_is_still_asked`, and `RACKS=3 bfd_promises.py faults`.

**The cost.** While such a node announces and fails its probes, dead peers are found later.
