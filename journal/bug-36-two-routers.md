# Bug 36: with two routers in a rack, one sick link was seen by only some nodes

**How it showed.** `testing/cases/two_routers.py`: one of the spine's two links into a rack loses large packets. UPDATEs were seconds late, and a session ended if peers filter ICMP.

**Cause.** All probes to one node were one flow, so the spine's hash gave them all the same link. A node whose probes took the sound one kept its route, and peers' flows take either.

**Fix.** A probe's source port and its IPv6 flow label now come from its signature. A spine that hashes ports sends probes along every equal path, and one that ignores them, as Linux does by default, still does so in IPv6.
So behind two IPv4 routers, a node that does not get its IPv6 probes withdraws its IPv4 route too.

**Tests.** The two in `wire/src/probe.rs`, and `behind_two_routers_a_node_that_loses_ipv6_probes_withdraws_in_ipv4_too`.

**Cost.** A filter for probes must match their destination port alone. In a rack with two routers, a fault of incoming IPv6 alone also moves IPv4 packets to other racks. No session moves for that.

**A wrong guess.** That ports were enough. We had guessed that the lab's spine hashed them, like the racks' routers. The flow label was a second reader's.

## Open

`two_routers_ipv4` is expected to fail: it ended a session at its first try. If the spine ignores ports, and either the cluster serves only IPv4 or the link fails only in IPv4, some nodes still see nothing. A probe's destination is the node's one address, so only its source could vary.

- Other addresses of the sender's subnet may be its router's own, which would drop them. That would look like a mute rack.
- Other nodes' addresses are too few: with five sources, one node in 32 still sees nothing. A spine that filters sources by rack would drop them too.

Evidence from the sessions would see it: frames name the router that brought them. But any peer could then flap a rack's route.
