# Bug 284: With no gateway for IPv6, a cut between two switches ends every IPv4 session

**Who found it.** A tester of faults and limits.

**Promise.** docs/guarantees.md, P8: "No fault of one node, port, link or zone, whole or partial, ends a session whose peer a connected majority can still reach", and its row
"its gateway answers another node but not this one | Its sessions and doors move".

**Trigger.** There is a service address in both IP versions, and a gateway for IPv4 alone, as docs/configuration.md allows ("Without one, only `on_link` peers are reached").
n0 and n1 are on one switch, n2 and the router on another, and the nodes' own links on a third network. The cable between the switches is cut. No IPv6 peer is connected.

**How it showed.** Nothing moves, though all three nodes are connected and n2 reaches every peer. All 8 IPv4 sessions end, after 9 to 23 s. `show cluster` calls no node faulty, says "settled, and can take 1 more failure",
and lists only broken IPv6 ways.
3 of 3 runs failed. With an IPv6 gateway too (`CONTROL=1`), all work moved to n2 and no session ended.

**The cause.** Without a gateway, the IPv6 path of n0 and n1 stays `Up`, since they reach each other, and n2's becomes `Down`, since it reaches neither (`Prober::path`).
Then `compare_in` (cluster/src/speed/detector/peers.rs) refuses the move twice over: n2 is not `is_no_worse` in IPv6, and n0 and n1 count as `is_useful` for their IPv6.
So an IP version in which no peer is connected outweighs the one that has all the sessions.

**Elsewhere.** With no gateway at all, the probes alone decide. A cluster of two with `on_link` peers then cannot tell whose cable is cut silently: 9 of 18 sessions ended, in each of 3 runs (no control was run).

**The fix.** In an IP version with no gateway and no session, a node is `Down` if it has lost the other version's gateway and is cut from a node that still has it (`Prober::path`). So both versions agree on which side of a cut is lost.

**The test.** `a_version_without_a_gateway_follows_the_other_across_a_cut` in `probes/tests.rs`, and the case `trunk_cut_without_ipv6_gateway`.

**The cost.** None known. At first the rule also held in a version with sessions, and moved those away from their peers: [bug 282](bug-282-dead-switch-gets-work-back.md) has the cure.

**What was left** is [bug 1461](bug-1461-trunk-cut-with-peers-on-both-sides.md). With IPv4 sessions on one side of the cut and IPv6 sessions on the other, nothing moves, and those of one side end.
