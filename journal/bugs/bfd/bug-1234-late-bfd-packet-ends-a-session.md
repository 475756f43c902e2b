# Bug 1234: a late BFD packet ended a live peer's session

**Who found it.** A tester of failover.

**How it showed.** The ingress node paused for 2 s while peers began BFD. On waking it passed on their first packets, which say Down, and 8 of 12 got the Cease "BFD is down" (P1).

**The cause.** BFD has no sequence numbers, and assumes one ordered path. Ours has several ingress nodes, and the owner believed each.

**The fix.** From a node that is suspended or out of service, the owner takes only packets that say Up. A shorter pause changes no role, so there is a second rule:
once BFD is up, a Down counts only if it names our discriminator. One from before the handshake cannot.

**The test.** `a_first_packet_that_arrives_once_bfd_is_up_ends_nothing`, and the case `late_bfd_packet_ends_a_session`. No test isolates the first rule.

**The cost.** A peer whose own detection time has expired forgets our discriminator. Its session now ends by our detection time, or once it has heard us again, and not at its first Down. That departs from RFC 5880 section 6.8.6.

**What is left.** A late AdminDown, or a late Down that names us, is believed if its node has its role by then.
