#!/usr/bin/env python3
"""In BIRD, `bgp_path.last` and `bgp_path.first` are 0 if the path is empty or has an AS_SET there. Lists of bogon ASes begin with 0,
and `bgp_path.last = 0` is the test for an AS_SET. `import` lists no line, and Stratus reflects the routes that BIRD rejects.

Promises: I2, I3.
Cause: the BIRD reader translates them to `origin_as` and `first_as`, which never match such a path.
CONTROL=1 has no 0 in the list."""

from migration import *

FILTER = f"if bgp_path.last ~ [{'' if CONTROL else '0, '}23456, 64496..64511] then reject; accept;"
routes = [(A, "16.0.0.0/24", {"path": [7], "as_set": [8, 9]}), (A, "16.0.1.0/24", {}), (A, "17.0.0.0/24", {"path": [7]})]
judge(bird(clients=f"ipv4 {{ import filter {{ {FILTER} }}; export all; }};"), routes, [B])
