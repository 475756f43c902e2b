# Bug 1339: partial costs replaced kept routes

**Who found it.** A tester of the fixes in the IGP, RPKI and previews.

**How it showed.** Producers returned 17 and 25 s after a restart, and a client used a far exit for 11 s. On 0.2.0 that was 1 s.

**The cause.** Routes go out after 15 s, with whatever costs there are. A late producer looks like a dead one, and waiting for that brings bug 937 back. The last costs outlived a node, but not the cluster.

**The fix.** Each node saves whole costs in the file `costs`. After a cold start they are put in force if `routers` are the same, and fill the gaps of partial costs until the producers are back. They make no next hop unusable.
The first area also passed for the whole IGP, as only one router was missing, which might have been the missing producer. That now shortens the wait to 25 s, and does not end it.

**The test.** The two Rust tests named `bug_1339_...`, and `partial_costs_replace_kept_routes.py`.

**The cost.** If a PE that was a producer does not survive the outage, tracking begins 25 s late. A new file, which 0.2.0 ignores, written at most once a second and at 50 kB/s. See also bugs 1500 and 1503.
