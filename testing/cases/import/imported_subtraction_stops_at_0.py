#!/usr/bin/env python3
"""BIRD's `bgp_local_pref - 150` wraps around, and makes a route the best. Stratus stops at 0, and `import` lists no line.

Promises: I2, I3.
CONTROL=1 adds instead."""

from migration import *

FILTER = f"bgp_local_pref = bgp_local_pref {'+' if CONTROL else '-'} 150; accept;"
judge(bird(clients=f"ipv4 {{ import filter {{ {FILTER} }}; export all; }};"), [(A, "16.0.0.0/24", {})], [B])
