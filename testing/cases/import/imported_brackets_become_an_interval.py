#!/usr/bin/env python3
"""To FRR, `_[64512-65534]_` is one digit. `import` copies it and lists no line, and Stratus reads it as an interval.
Routes that FRR reflects are dropped, and one that FRR drops is reflected. Bug 1060 was the same without brackets.

Promises: I2, I3.
Cause: `has_interval` in the FRR reader looks only outside brackets.
CONTROL=1 has a character class that both read alike."""

from migration import *

LIST = f"bgp as-path access-list L seq 5 deny _{'[1-6]' if CONTROL else '[64512-65534]'}_\nbgp as-path access-list L seq 10 permit .*"
routes = [(A, f"16.0.{n}.0/24", {"path": [it]}) for n, it in enumerate((64600, 2, 174))]
judge(frr("  neighbor CLIENTS filter-list L in", LIST), routes, [B])
