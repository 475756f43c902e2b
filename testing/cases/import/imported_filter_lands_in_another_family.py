#!/usr/bin/env python3
"""A hand-written `frr.conf` ends its IPv6 family with `!`, and no `exit-address-family`. FRR leaves the family at the next statement that
belongs to `router bgp`, so the route map after that filters IPv4. `import` lists no line and gives the map to IPv6, so IPv4 routes leak.

Promises: I2, I3.
Cause: `sort` (migrate/src/import/frr/lines.rs) stays in a family until a line ends it explicitly.
CONTROL=1: the file has `exit-address-family`."""

from migration import *

TEXT = frr(rest="route-map NOTHING deny 10", head=f"""\
 address-family ipv6 unicast
  neighbor {X} activate
 {"exit-address-family" if CONTROL else "!"}
 neighbor {X} description upstream
 neighbor {X} route-map NOTHING in
""")
judge(TEXT, [(X, "16.0.0.0/24", {}), (A, "17.0.0.0/24", {})], [B])
