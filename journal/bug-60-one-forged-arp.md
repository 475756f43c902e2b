# One forged ARP request ended an on-link peer's session

**How it showed.** `testing/cases/on_link_one_arp.py`: a stranger asked a question in a peer's name, and that peer heard nothing more.

**Cause.** Any ARP or neighbour discovery message was believed for 30 s.

**Fix.** When a peer's MAC changes, it is asked for with the next packet. It is also asked for when its session stalls, by the owner and by each standby that sends for it.
That covers a forgery that came first, or twice. No peer is asked for more than five times a second.

**Test.** `a_peer_is_asked_for_again_when_its_mac_changes_or_its_session_stalls` in `wire/src/neighbours.rs`.

**Cost.** A few broadcasts for each on-link peer that stalls. A forgery still costs one retransmission.

**What is left.** A stranger that never stops, or that answers our questions after the peer, cannot be told from it. That takes the switch, as for any host on a segment.
