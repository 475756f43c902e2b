# Bug 37: a founder that lost its large packets kept the cluster from forming

**How it showed.** Five nodes started, and the one with the lowest id lost its large packets. No peer could connect for as long as we waited (`sick_founder`).

**The cause.** That node founded and led. Its heartbeats arrived, and the first state did not. Only links between nodes in service counted against a
leader, and none was in service.

**The fix.** A leader steps down if stalled links keep its log from a quorum for 1 s, whoever is in service. If nothing has been committed yet, it also
starts afresh, and does not found again until every other node has had its turn since it last heard of a leader.

**The test.** `leaders::founders_that_lose_their_large_packets_leave_it_to_the_others`, in the cluster's tests. With one such node the cluster forms after 7 s.
With five of 16, which reach each other and so lead in turn, it takes 19 s. The guarantees give no time for forming.

**Cost.** After such a failure, a cluster that only this node can found forms 3 s later, and 1 s more for each node.

**A wrong guess.** Stepping down is not enough. Nodes that have no state cannot be elected, and when all start afresh the lowest id founds again.

**A second reader** read the fix and reran the case, which passed.

**A second reader** gave the sick node the newest disk, and no cluster formed. That is [bug 126](../changes/bug-126-newer-record-out-of-reach.md).
