# Bug 1080: a first path that failed in one direction lost a node

**Who found it.** A tester of failover.

**How it showed.** One node's firewall dropped its output on the first path. Although the second worked, another, healthy node was taken out for a moment.

**The cause.** Only the calling end moves a connection, and it judged the paths by the heartbeats that it heard. A caller that heard, but was not heard, stayed where it was.

**The fix.** Each heartbeat ends in a byte that names the path which has failed at its sender. A path that has failed in either direction is left. The failure detector is unchanged.

**The test.** `connections_also_leave_a_path_that_has_failed_only_outbound`, and the case `first_path_blocked_outbound_loses_a_node`.

**The cost.** One byte in each heartbeat, in version 16 of the protocol.
