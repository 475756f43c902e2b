# Bug 60: one forged ARP request ended an on-link peer's session

**How it showed.** `testing/cases/on_link_one_arp.py`: a stranger asked a question in a peer's name, and that peer heard nothing more.

**Cause.** Any ARP or neighbour discovery message was believed for 30 s.

**Fix.** When another MAC is claimed for a peer, it is asked for with the next packet, and the known MAC stays until two questions have had no prompt answer from it. It is also asked for when its session stalls, by the owner and by each standby that sends for it.
That covers a forgery that came first, or twice. No peer is asked for more than five times a second.

**Test.** `a_peer_is_asked_for_again_when_its_mac_changes_or_its_session_stalls` in `wire/src/neighbours.rs`.

**Cost.** A few broadcasts for each on-link peer that stalls. A peer whose MAC has really changed loses two packets.

**What is left.** A stranger that a node hears before the peer, and that never stops, cannot be told from it. That takes the switch, as for any host on a segment.

**A second reader** found that the first fix believed each claim and then asked, so 200 forgeries a second still ended all four sessions (`testing/cases/on_link_endless_arp.py`).
Hence the rule that the known MAC stays (`a_peer_keeps_its_mac_for_as_long_as_it_answers_there`).
