#!/usr/bin/env python3
"""One BIRD peer's labelled routes go to `table master4`, and another's to a table of their own. Stratus joins the two, and no line is listed.

Promises: I2, I3. It is what is left of bug 1494.
Cause: `channel_option` (migrate/src/import/bird/mod.rs) passes over `table master4` without noting it as that family's table.
CONTROL=1: both use the same table."""

from migration import *

channel = lambda name: f"ipv4 mpls {{ table {name}; import all; export all; }};"
TEXT = bird("ipv4 table lu;", channel("lu"), channel("lu" if CONTROL else "master4"))
judge(TEXT, [(it, f"{n}.0.0.0/24", {"family": LU4}) for n, it in enumerate((A, X), 16)], [B, Y], (LU4,))
