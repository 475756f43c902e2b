# Bug 36: with two routers in a rack, one sick link was seen by only some nodes

**How it showed.** `testing/cases/two_routers.py`: one of the spine's two links into a rack loses large packets. UPDATEs were seconds late, and a session ended if peers filter ICMP.

**Cause.** All probes to one node were one flow, so the spine's hash gave them all the same link. A node whose probes took the sound one kept its route, and peers' flows take either.

**Fix.** A probe's source port and its IPv6 flow label now come from its signature. A spine that hashes ports sends probes along every equal path, and one that ignores them, as Linux does by default, still does so in IPv6.
So behind two IPv4 routers, a node that does not get its IPv6 probes withdraws its IPv4 route too.

**Tests.** The two in `wire/src/probe.rs`, and `behind_two_routers_a_node_that_loses_ipv6_probes_withdraws_in_ipv4_too`.

**Cost.** A filter for probes must match their destination port alone. In a rack with two routers, a fault of incoming IPv6 alone also moves IPv4 packets to other racks. No session moves for that.

**A wrong guess.** That ports were enough. We had guessed that the lab's spine hashed them, like the racks' routers. The flow label was a second reader's.

## In IPv4 alone

`two_routers_ipv4` still ended a session. If the spine ignores ports, and either the cluster serves only IPv4 or the link fails only in IPv4, some nodes' probes see nothing.
A probe's destination is the node's one address, so only its source could vary: other addresses of the subnet may be the router's own, and other nodes' are too few.

**Fix.** The sessions see it. The peer's ACKs arrive, and show that data is missing. When that has lasted for 1 s, in spite of two ICMP messages, the peer counts as silent,
and its rack [withdraws on trial](bug-93-routed-port-deaf-to-peers.md). Under `link` its door moves in the same way. A peer that had not been heard at all is given as long again, since it may be backing off.

**Test.** The story `a_way_in_that_loses_only_the_peers_large_packets_ends_no_session`, under both kinds of steering.

**Cost.** That of bug 93. A peer that loses its large packets elsewhere and ignores ICMP has one trial made in vain.

**A wrong guess.** That the ICMP messages could be counted. Each node that withdraws has all sessions nudged for 4 s, and a nudge starts that count again, so the gap has a clock of its own.

**A second reader** read this, and ran its story, `two_routers` and `two_routers_ipv4`, which passed. What they found in the trials is under [bug 93](bug-93-routed-port-deaf-to-peers.md#a-second-reader).
