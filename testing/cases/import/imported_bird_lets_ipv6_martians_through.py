#!/usr/bin/env python3
"""BIRD also drops ::ffff:0:0/96, a usual bogon, and the IPv6 forms of IPv4's martians. Like them, it judges 224.0.0.0/3 in a VPN by its address.
`bird-defaults` lacks these, no line is listed, and Stratus sends them to every client.

Promises: I2, I3. It is what is left of bug 1445.
Cause: the list in `drop_martians` (migrate/src/import/bird/implicit.rs) has only ::1/128 for IPv6, and nothing shorter than /4 for multicast.
CONTROL=1 announces ordinary prefixes."""

from migration import *

CHANNELS = "".join(f"{it} {{ import all; export all; }};" for it in ("ipv4", "ipv6", "vpn4 mpls"))
MARTIANS = ["::ffff:0:0/96", "::ffff:127.0.0.0/104", "::2/128"]
routes = [(A, it, {}) for it in ["2a00::/32"] + MARTIANS * (not CONTROL)]
routes.append((A, "16.0.0.0/8" if CONTROL else "224.0.0.0/3", {"family": VPN}))
judge(bird("vpn4 table v4;", CHANNELS, CHANNELS), routes, [B], (V4, V6, VPN))
