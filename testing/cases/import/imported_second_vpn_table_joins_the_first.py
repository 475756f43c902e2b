#!/usr/bin/env python3
"""BIRD has two VPN tables. One client names the second, and the others use the first by default, so they exchange no routes.
`import` lists no line, and Stratus reflects each side's routes to the other.

Promises: I2, I3.
Cause: since the fix of bug 1372, the BIRD reader compares only the tables that channels name.
CONTROL=1 names the first table."""

from migration import *

TEXT = bird("vpn4 table red; vpn4 table blue;", "vpn4 mpls { import all; export all; };")
TEXT = TEXT.replace(f"neighbor {C} as 65000;", f"neighbor {C} as 65000; vpn4 mpls {{ table {'red' if CONTROL else 'blue'}; }};")
judge(TEXT, [(A, "10.0.0.0/24", {"family": VPN}), (C, "10.1.0.0/24", {"family": VPN})], [B, C], (VPN,))
