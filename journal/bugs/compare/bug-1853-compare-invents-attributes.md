# Bug 1853: `compare --mrt` invented attributes

**How it showed.** BIRD and FRR dump an IPv4 route without its IPv6 next hop. `compare` reported an empty AS path and LOCAL_PREF 100 "there".

**The cause.** An entry that the decoder refused got default attributes.

**The fix.** The other attributes are decoded with a stand-in for the next hop, and a missing next hop is named as not compared. An entry that is still refused is reported with the decoder's reason, and fails the command, as over a session.

**The tests.** `compare_invents_attributes_without_a_next_hop.py` with BIRD and FRR, both of which fail on 4833e38c, and a test in `compare/mrt.rs`.
