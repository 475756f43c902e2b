#!/usr/bin/env python3
"""A neighbour's prefix list that has a description and no entry permits every route on FRR.
`import` lists no line, and Stratus rejects all of that peer's routes.

Promises: I2, I3.
Cause: `read_list` in the FRR reader takes an empty prefix list for one that is not defined.
CONTROL=1 gives the list an entry."""

from migration import *

LIST = "ip prefix-list P description to be filled\n" + "ip prefix-list P seq 5 permit any\n" * CONTROL
judge(frr(f"  neighbor {X} prefix-list P in", LIST), [(X, "16.0.0.0/24", {}), (A, "17.0.0.0/24", {})], [B])
