# Bug 257: An unforced `node drain` ends every IPv6 session, if the other nodes have no IPv6 gateway

**Who found it.** A tester of the commands and the API.

**How it showed.** `link` steering. n1 and n2 have `gateways` of their own with only the IPv4 router, as `node add --gateway A.B.C.D` also makes them; n0 has both. `config check` says "valid", with no warning.
The IPv6 sessions come up and stay up (those of n1 and n2 go by the standby n0). Then `stratus node drain n0`.
Before: "3 of 3 nodes up, settled, and can take 1 more failure", not degraded, no node faulty; only `Detoured` lines. The drain exits 0 with "n0 holds nothing, and can be stopped."
All 6 IPv6 sessions then end by their hold timers.

**The cause.** A node with no gateway had none that was silent, so it reported a working path.

**The fix.** Such a node reports that it does not reach those peers, if another has a gateway and some peers need one. It is shown as faulty, and [the forecast](bug-256-drain-to-deaf-doors.md) keeps the last node that has one.
`config check` warns of such a file, and a change that brings it about [is refused](../bootstrap/bug-258-added-nodes-without-a-gateway.md). The file still parses, as a disk may hold it.

**The test.** `the_only_node_that_reaches_one_ip_version_stays_…`, and the cases `drain_last_with_gateway` and `founded_without_a_gateway`.

**The cost.** Such a node can lose its sessions of both IP versions to the others.
