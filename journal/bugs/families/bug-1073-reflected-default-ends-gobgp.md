# Bug 1073: a reflected default membership crashed GoBGP

Open.

**Who found it.** A tester with real routers.

**How it showed.** A GoBGP 3.10 PE's group had `rt_constrain.send = "memberships"`, and another peer sent the default membership. GoBGP died at once (`reflected_default_ends_gobgp.py`).

**The cause.** The fault is GoBGP's. It compares the route target of each new membership with those of the others from that neighbour, and the default has none. Alone, the default is harmless until a VRF is deleted.

| option | why not |
| --- | --- |
| Ask for all routes by a prefix of 32 or 33 bits | Both were tried. GoBGP lived, but sent no route. |
| Send only the default while any peer asks for it | The others must be withdrawn first, so a conforming PE would withdraw its VPN routes for a moment. |
| Never reflect the default | The peer that sent it would lack routes. |

The manual no longer advises `"memberships"` for GoBGP where a peer sends the default.
Its remedy, a group without `rt-constrain`, is tested by that case with `REMEDY=1`. The PE then receives all VPN routes, unless export policy filters them.

**One key.** [`software = "gobgp-3.10"`](../../peer-software.md) leaves `rt-constrain` out of the offer (the same case with `REMEDY=software`).
