# Bug 917: the bits after a prefix's length make another route

Open. Its fix was undone.

**Who found it.** A tester of the address families.

**How it showed.** An EVPN type 5 route and a flowspec rule were announced with such bits set, and withdrawn with them clear. Clients kept both (`spare_bits_make_another_route.py`).

**The cause.** Those two codecs copy the bytes into the key.

**The fix that was tried** cleared the bits ([the patch](../../experiments/clear-spare-bits.patch)), and the case passed. It caused bugs [1194](bug-1194-rule-with-an-offset.md) and [1195](bug-1195-upgrade-withdraws-a-respelt-route.md).
Those hurt peers that spell a route in one way, while this bug needs a peer that spells it in two.

**What may work.** Leave prefixes with an offset alone, and let a hand-over take two spellings for one route.
