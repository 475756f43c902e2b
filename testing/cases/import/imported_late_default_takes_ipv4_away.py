#!/usr/bin/env python3
"""A hand-written `frr.conf` has `no bgp default ipv4-unicast` after its neighbors. FRR applies that only to later ones, and reflects IPv4 routes.
`import` lists no line, and gives those peers IPv6 alone.

Promises: I2, I3.
Cause: `global` (migrate/src/import/frr/mod.rs) reads that statement without regard to its place.
CONTROL=1: the file lacks it."""

from migration import *

TEXT = frr(head=" no bgp default ipv4-unicast\n" * (not CONTROL) + f"""\
 address-family ipv6 unicast
  neighbor CLIENTS activate
  neighbor CLIENTS route-reflector-client
  neighbor {X} activate
  neighbor {Y} activate
 exit-address-family
""")
judge(TEXT, [(A, "16.0.0.0/24", {}), (A, "2a00::/32", {})], [B], (V4, V6))
