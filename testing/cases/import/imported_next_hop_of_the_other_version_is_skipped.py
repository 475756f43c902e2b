#!/usr/bin/env python3
"""One BIRD filter for IPv4 and IPv6 gives blackholed routes an IPv4 next hop. BIRD then sends nobody such an IPv6 route.
`import` lists no line, and Stratus reflects it with the next hop that it came with.

Promises: I2, I3.
Cause: the BIRD reader translates the assignment to `next_hop`, which skips routes of the other IP version.
CONTROL=1 sets the next hop only in IPv4."""

from migration import *

FILTER = f"filter f {{ if (65535, 666) ~ bgp_community {'&& net.type = NET_IP4' * CONTROL} then bgp_next_hop = 192.0.2.1; accept; }}"
routes = [(A, it, {"communities": ["65535:666"]}) for it in ("16.0.0.1/32", "2a00::1/128")]
judge(bird(FILTER, "ipv4 { import filter f; export all; }; ipv6 { import filter f; export all; };"), routes, [B], (V4, V6))
