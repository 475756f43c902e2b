#!/usr/bin/env python3
"""A file headed `frr version 7.5_git`, as FRR's container image writes it, is taken for older than 7.4. FRR takes and sends no eBGP route
without a policy. The imported file takes and sends all, and no line is listed. So it is with `7.4_git` and `7.5+cl5.0.0`.

Promises: I2, I3.
Cause: `global` (migrate/src/import/frr/mod.rs) drops a number that has a suffix, and 7 is less than 7.4. It came with the fix of bug 1436.
CONTROL=1: the version is 7.5."""

from migration import *

TEXT = frr(rest=f"frr version 7.5{'' if CONTROL else '_git'}\nfrr defaults traditional").replace(" no bgp ebgp-requires-policy\n", "")
judge(TEXT, [(X, "16.0.0.0/24", {}), (A, "17.0.0.0/24", {})], [B, Y])
