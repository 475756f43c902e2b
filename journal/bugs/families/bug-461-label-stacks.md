# Bug 461: a VPN route with two labels became another route

RFC 8277 says that there is one label unless both sides offer the Multiple Labels capability, and that its bottom-of-stack bit is ignored.
The decoder did just that. ExaBGP, GoBGP and BIRD send stacks as RFC 3107 did, without the capability. So the second label was read as the start of the route
distinguisher: `65000:7:0.0.0.0/0` with the labels 100 and 200 was reflected as a /24 that nobody had announced, and a longer prefix reset its sender.

| option | why not |
| --- | --- |
| Read labels up to the bottom-of-stack bit | One label without the bit is legal input. The third byte of `65000:1` is odd, and would end a second label. |
| Treat every route without the bit as withdrawn | Its key is not known, and routes that worked would go. |
| **Read it both ways** | |

Mostly only one reading fits the length. If both do, the one wins that puts a route distinguisher of type 0, 1 or 2 after the labels. If that does not settle it, the
route is treated as withdrawn, and logged. Labelled unicast has no such clue, and follows the bit.

Stratus now offers the capability for six labels. A stack is sent only to a peer that offers it too, and is withdrawn from others, which might misread it as we did.

`crates/bgp/tests/codec/vpn.rs` has ExaBGP's bytes, and the case `second_label_makes_another_route` runs ExaBGP itself.
