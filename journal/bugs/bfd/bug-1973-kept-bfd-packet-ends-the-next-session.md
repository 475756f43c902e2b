# Bug 1973: a BFD packet that an ingress node had kept ended the peer's next session

**Who found it.** The simulator: one of about 250 runs with BFD.

**How it showed.** An ingress node was paused, or its links lost packets. A peer reconnected meanwhile, and within a second that node passed on a packet of the peer's last BFD session. The new BGP session ended with "BFD is down".

**The cause.** A new session listens first, as the peer's BFD may still be up, and resumed on any packet that said so. The peer's new BFD session then seemed to have failed.

**The fix.** While it listens, it answers such a packet with a poll, and resumes only on a packet with the Final bit.

**The test.** The story `a_packet_that_a_paused_ingress_node_has_kept_does_not_end_the_peers_next_session`.
