#!/usr/bin/env python3
"""To FRR, `0.0.0.0/0 ge 0` is the default route alone. `import` lists no line, and in Stratus it matches every prefix.

Promises: I2, I3.
Cause: `prefix` in the FRR reader does not know that a bound of 0 counts as none.
CONTROL=1 has `ge 1`."""

from migration import *

LIST = f"ip prefix-list P seq 5 permit 0.0.0.0/0 ge {int(CONTROL)}"
judge(frr(f"  neighbor {X} prefix-list P in", LIST), [(X, "16.0.0.0/24", {}), (X, "0.0.0.0/0", {})], [B])
