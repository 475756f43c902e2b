# Bug 917: the bits after a prefix's length make another route

Fixed for flowspec. EVPN type 5 is [a limit](../../checked-limits.md).

**Who found it.** A tester of the address families.

**How it showed.** An EVPN type 5 route and a flowspec rule were announced with such bits set, and withdrawn with them clear. Clients kept both (`spare_bits_make_another_route.py`).

**The cause.** Those two codecs copy the bytes into the key.

**The fix.** Flowspec clears the bits where the offset is 0, which leaves GoBGP's rules of bug 1194 alone. A shadow refuses a hand-over from a release that holds such a spelling, and names the rule, so bug 1195 cannot happen.
The test is `bug_917_a_rule_loses_the_bits_after_a_prefix_but_not_after_an_offset`.

**What is left.** RFC 9136 does not call these bits irrelevant, and FRR 8.4 and GoBGP 3.10 keep such an EVPN route too.
A hand-over back to an older release is refused ([bug 1951](../upgrade/bug-1951-going-back-strands-a-rule.md)).

**The first fix** cleared the bits ([the patch](../../../experiments/clear-spare-bits.patch)), and the case passed. It caused bugs [1194](bug-1194-rule-with-an-offset.md) and [1195](../upgrade/bug-1195-upgrade-withdraws-a-respelt-route.md).
Those hurt peers that spell a route in one way, while this bug needs a peer that spells it in two.

**Other ways,** worked through and not built:

| way | what it breaks |
| --- | --- |
| Clear the bits, except after an offset, and except on sessions that came from 0.2.0 | After a hand-over back, 0.2.0 holds the cleared route, and the peer's own withdrawal misses it. |
| Keep the bits in the payload | The releases name the route differently, which is bug 1195 again. An IPv6 address does not fit there either. |
| Let a withdrawal remove all spellings | A reflector that goes by bytes, such as 0.2.0, may hold two spellings from two PEs. It withdraws one, and the other is lost. |
| The same, only if the exact spelling is absent | A new owner or copy applies input twice, and the second time removes the other spelling. It also could not name that one to the shards again. |

Each trades a route that stays for a route that is lost or stays, at a peer that does nothing odd. GoBGP 3.10 clears these bits itself in both families, even if the operator types them. No router is known to send two spellings.
