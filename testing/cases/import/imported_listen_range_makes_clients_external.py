#!/usr/bin/env python3
"""FRR's outbound maps do not change reflected routes. If a `bgp listen range` for eBGP covers the addresses of configured clients,
the imported map changes those clients' routes too. `import` lists no line.

Promises: I2, I3.
Cause: the FRR reader tells routes from eBGP by a `peer` condition, from which it does not take the iBGP neighbours inside a range.
CONTROL=1 has a range that covers no client."""

from migration import *

RANGE = f" neighbor GUESTS peer-group\n neighbor GUESTS remote-as external\n bgp listen range 198.18.0.0/{16 if CONTROL else 15} peer-group GUESTS"
judge(frr("  neighbor CLIENTS route-map OUT out", "route-map OUT permit 10\n set local-preference 50\nexit", RANGE), [(A, "16.0.0.0/24", {})], [B])
