#!/usr/bin/env python3
"""BIRD keeps `ipv4 mpls` routes in master4 beside unicast ones, and sends a labelled peer the unicast routes too. Stratus does not, and no line is listed.

Promises: I2, I3.
Cause: the BIRD reader (migrate/src/import/bird/mod.rs) looks for two tables of one family, but not for one table of two families.
CONTROL=1: the labelled routes have a table of their own."""

from migration import *

TEXT = bird("ipv4 table lu;", outside=f"ipv4 mpls {{ {'table lu;' * CONTROL} import all; export all; }};")
judge(TEXT, [(X, "16.0.0.0/24", {"family": LU4}), (A, "17.0.0.0/24", {})], [B, Y], (V4, LU4))
