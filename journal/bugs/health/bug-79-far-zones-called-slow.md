# Bug 79: distant zones looked slow while they were first measured

**How it showed.** With zones a round trip of 100 ms apart, a healthy cluster on virtual time changed its leader within its first seconds.

**The cause.** Near links are measured first. Beside those alone, every node's links to the other zones look slow.

**The fix.** A node is compared with the others only once three quarters of their links have been measured.

**The test.** `zones::zones_that_are_far_apart_from_the_start_have_no_slow_node`, in the cluster's tests, on 6 to 16 nodes.

**Cost.** No node is called lossy or slow while more than a quarter of the links between the others are cut. Cut links have a remedy of their own.

**A second reader** read the fix, and found nothing against it.
