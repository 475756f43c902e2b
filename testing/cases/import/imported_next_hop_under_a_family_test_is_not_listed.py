#!/usr/bin/env python3
"""A BIRD filter gives host routes of both IP versions an IPv4 next hop. BIRD passes no such IPv6 route on. Stratus does, and no line is listed.
Conversely, the sound `if net.type = NET_IP4 then bgp_next_hop = 192.0.2.1; else bgp_next_hop = 100::1;` is listed for every peer.

Promises: I2, I3. It is what is left of bug 1444, and what `imported_filters_at_random.py 6103 bird` shows.
Cause: `note_next_hops` (migrate/src/import/bird/implicit.rs) takes any test of another family for one that excludes this family,
even under `not` or `any`.
CONTROL=1: the condition does not name a family."""

from migration import *

BODY = "return net.len = 32 || net.len = 128;" if CONTROL else "if net.type = NET_IP4 then return net.len = 32; return net.len = 128;"
DEFINITIONS = f"function is_host() {{ {BODY} }}\nfilter hosts {{ if is_host() then bgp_next_hop = 192.0.2.1; accept; }}"
channels = lambda imports: "".join(f"{it} {{ import {imports}; export all; }};" for it in ("ipv4", "ipv6"))
judge(bird(DEFINITIONS, channels("all"), channels("filter hosts")), [(X, it, {}) for it in ("2a00::/48", "2a00::1/128")], [B], (V4, V6))
