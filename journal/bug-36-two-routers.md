# Open: with two routers in a rack, one sick link is seen by only some nodes

**How it shows.** `testing/cases/two_routers.py`: one of the spine's two links into a rack loses large packets. UPDATEs are seconds late, and a session ends if peers filter ICMP.

**Cause.** All probes to one node were one flow, so the spine's hash gave them all the same link. A node whose probes take the sound one keeps its route, and peers' flows take either.

**What was done.** A probe's source port now comes from its signature, so a spine that hashes ports sends probes along every equal path (`probes_are_many_flows_to_one_port` in `wire/src/probe.rs`).
A filter for probes must match their destination port alone. With the lab's spine set to hash ports, three runs of three passed.

**Why the case still fails.** The lab's spine hashes addresses only, as Linux does by default. We had guessed that it hashed ports, like the racks' routers.
In the run that we read, all three nodes of the rack were limited within a second, and an IPv4 session ended all the same. Probably some had found the fault only in IPv6, and kept their IPv4 route.

**What was weighed.** A probe's destination is the node's one address, so only its source could vary.

- Other addresses of the sender's subnet may be its router's own, which would drop them. That would look like a mute rack.
- Other nodes' addresses are too few: with five sources, one node in 32 still sees nothing. A spine that filters sources by rack would drop them too.
- Withdrawing the whole rack, in both versions, for any one node's finding takes more than most faults call for (I15), and still misses one case in 64.

Evidence from the sessions would see it: frames name the router that brought them. But any peer could then flap a rack's route.
