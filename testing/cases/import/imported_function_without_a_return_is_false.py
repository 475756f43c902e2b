#!/usr/bin/env python3
"""A BIRD function that ends without `return` makes the `if` that calls it fail, and BIRD rejects the route.
`import` takes it for false and lists no line, so Stratus accepts what BIRD rejects.

Promises: I2, I3.
Cause: `Scope::returned` in the BIRD reader does not ask for a last `return`.
CONTROL=1 ends the function with `return false`."""

from migration import *

FUNCTION = f"function is_preferred() {{ if (1, 1) ~ bgp_community then return true; {'return false;' * CONTROL} }}"
routes = [(A, "16.0.0.0/24", {}), (A, "17.0.0.0/24", {"communities": ["1:1"]})]
judge(bird(FUNCTION, "ipv4 { import filter { if is_preferred() then bgp_local_pref = 200; accept; }; export all; };"), routes, [B])
