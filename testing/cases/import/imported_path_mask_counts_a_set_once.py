#!/usr/bin/env python3
"""In BIRD's path masks an AS_SET can stand for several items, or for none: `[= * 666 =]` matches `666 {8 9}`, and `[= * 8 9 =]` matches `7 {8 9}`.
`import` lists no line, and Stratus reflects those routes, which BIRD rejects. This is what bug 1058 has left.

Promises: I2, I3.
Cause: `path_mask` in the BIRD reader takes an AS_SET for exactly one item.
CONTROL=1 sends the paths without their sets."""

from migration import *

FILTER = "if bgp_path ~ [= * 666 =] || bgp_path ~ [= * 8 9 =] then reject; accept;"
routes = [(A, f"16.0.{n}.0/24", {"path": [it], "as_set": [] if CONTROL else [8, 9]}) for n, it in enumerate((666, 7))]
judge(bird(clients=f"ipv4 {{ import filter {{ {FILTER} }}; export all; }};"), [*routes, (A, "17.0.0.0/24", {})], [B])
