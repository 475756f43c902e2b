#!/usr/bin/env python3
"""FRR's `remove-private-AS` also removes AS 65535. `import` lists no line, and Stratus keeps it, and with it the path's private numbers.

Promises: I2, I3.
Cause: the FRR reader maps the statement to `remove_private_as`, whose range ends at 65534.
CONTROL=1 has 65534 in the path."""

from migration import *

judge(frr(f"  neighbor {X} remove-private-AS"), [(A, "16.0.0.0/24", {"path": [64600, 65534 if CONTROL else 65535]})], [X])
