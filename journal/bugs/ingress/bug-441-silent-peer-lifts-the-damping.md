# Bug 441: while the only IPv6 peer is silent, a failing node is not damped

**Who found it.** A tester of faults.

**How it showed.** The one IPv6 peer had lost its power, and eight IPv4 peers answered. A node that failed seven times waited 2 s each time, and not up to 20 (P8). No session ended.

**The cause.** The fix of [bug 397](bug-397-damped-node-is-the-only-way.md) takes the silence of either IP version for a sign that the damped node may be the only way.

**The fix** was undone. It lifted the damping only if no peer of any version answered, and the case passed. But a tester then had a cable drop only IPv6 TCP, which no probe sees, while the node on the router's side was damped.
All eight IPv6 sessions ended, where none had. That is worse than a short wait. The leader is told whether peers answer, and not how many are silent, so it cannot tell the two apart.

**The test.** The case `silent_peer_lifts_the_damping` is expected to fail. The case `damped_node_is_the_only_way_for_ipv6` holds the other side against the next attempt.

**The cost.** None.

**Why a count would not do either.** The only IPv6 peer, dead, and the only IPv6 peer behind a cable that drops its TCP, give the same count and the same probes. Only the damped node's return tells them apart.
So any rule that keeps the damping in the first story ends that session in the second.

**A second reader** has since found that what is left [is a limit](../../checked-limits.md).
