#!/usr/bin/env python3
"""BIRD loads a filter that uses a community of the wrong kind, or adds a set, and rejects each route that comes to that statement.
`import` goes by the community's spelling and lists no line, so Stratus accepts those routes. The argument names one of ROWS.

Promises: I2, I3.
Cause: the BIRD reader does not hold a community against the attribute that it is used with.
CONTROL=1 has the statement as it was meant."""

from migration import *

ROWS = {
    "test": ("if (1, 2, 3) ~ bgp_community then bgp_med = 3;", "if (1, 2, 3) ~ bgp_large_community then bgp_med = 3;"),
    "add": ("bgp_community.add((1, 2, 3));", "bgp_large_community.add((1, 2, 3));"),
    "delete": ("bgp_community.delete([(1, *, *)]);", "bgp_large_community.delete([(1, *, *)]);"),
    "set": ("bgp_community.add([(1, 2), (1, 3)]);", "bgp_community.add((1, 2));"),
}
FILTER = f"if net = 16.0.0.0/24 then {{ {ROWS[sys.argv[1] if sys.argv[1:] else 'test'][CONTROL]} }} accept;"
routes = [(A, it, {"large": ["1:2:3"]}) for it in ("16.0.0.0/24", "17.0.0.0/24")]
judge(bird(clients=f"ipv4 {{ import filter {{ {FILTER} }}; export all; }};"), routes, [B])
