# Bug 616: under `routed`, a node that hears late can fail live peers' BFD

All that reaches one node from its rack is delayed by 400 ms. Its uplinks fail, it loses its doors, and the uplinks return while it is still slow.
About 1.3 s after their BFD is up, one to three of twelve live peers, at 100 ms × 3, get the Cease "BFD is down".

The cause is not proven. The router seems to hash their flows onto that node again, which makes a gap as long as the delay, and no failed probe excuses it.

It showed in 4 of 4 runs in which that node had just been through other faults, in 1 of 3 after a loss of packets alone, and in 0 of 3 with only the delay. It did not show in one run with one door, nor in one with three.

**Test.** `RACKS=3 bfd_promises.py faults`.
