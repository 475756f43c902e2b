# Bug 475: IP fragments were dropped

**Seen.** A peer without path MTU discovery, behind a link of 1,400 bytes, never got a full segment through, and timed out. We had dropped fragments on purpose, as state that a forger can fill.

**Where to reassemble.** At the ingress node would be the shortest way, but some routers hash the first fragment by its ports and the others without, so under ECMP they reach different nodes.
The peer's owner follows from the source address alone. Fragments therefore cross the nodes' own link to it, which already has credit and is fair between peers.
That also keeps a signed segment, which must not be cut again, away from the forwarder.

**Bounds.** Fragments have their own kernel queue, so a flood costs only peers that fragment. Only addresses with an open connection count. There are 16 packets of 16 KiB for a source and 256 in all, for 2 s.
The whole segment gets its fragments' lowest TTL, and its checksum is verified in software. `etherparse` joins the parts; its own pool has no bound, so ours replaces that.

**Test.** `fragments_end_a_session.py`, and the tests of `wire/src/fragments.rs` for IPv6, reordering and floods.

**Left.** Whoever can forge the addresses of connected peers can displace their fragments, as on any host. `tcp_mss` avoids fragmentation altogether.
