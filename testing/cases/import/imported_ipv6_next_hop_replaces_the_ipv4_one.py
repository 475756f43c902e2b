#!/usr/bin/env python3
"""An FRR route map for both IP versions sets the discard next hop of each, as is usual for blackholing. `import` lists no line,
and keeps only the later statement, since both become the term's one `next_hop`. Blackholed IPv4 routes keep their own next hop.

Promises: I2, I3.
CONTROL=1 leaves out the statement for IPv6."""

from migration import *

SETS = " set ip next-hop 192.0.2.66\n" + " set ipv6 next-hop global 2a00::66\n" * (not CONTROL)
MAP = f"bgp community-list standard RTBH permit 65000:666\nroute-map IN permit 10\n match community RTBH\n{SETS}exit\nroute-map IN permit 20\nexit"
judge(frr(f"  neighbor {X} route-map IN in", MAP), [(X, "16.0.0.1/32", {"communities": ["65000:666"]}), (X, "16.0.0.0/24", {})], [B])
