#!/usr/bin/env python3
"""In a standard community list of FRR 8.4, `0:0` (internet) matches every route, as in the idiom "deny these, permit the rest".
`import` takes `0:0` for an ordinary community and lists no line, so the clients get none of the upstream's routes.

Promises: I2, I3.
CONTROL=1: the list permits the route's own community."""

from migration import *

LIST = f"bgp community-list standard L deny 1:1\nbgp community-list standard L permit {'1:2' if CONTROL else '0:0'}\n"
text = frr(f"  neighbor {X} route-map IN in", LIST + "route-map IN permit 10\n match community L\nexit")
judge(text, [(X, "16.0.0.0/24", {"communities": ["1:2"]}), (A, "17.0.0.0/24", {})], [B])
