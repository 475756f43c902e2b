#!/usr/bin/env python3
"""A hand-written `frr.conf` ends `address-family ipv6` with `!`, and goes on with `network` for an IPv4 prefix, and a route map.
FRR leaves the family at that line, so the map filters IPv4. `import` exits with 0, and has it filter IPv6, so IPv4 routes leak.

Promise: I2. It is what is left of bug 1610. `aggregate-address` does the same.
Cause: `ends_a_family` (migrate/src/import/frr/lines.rs) does not know that an IPv6 family takes no IPv4 prefix.
CONTROL=1: the family ends with `exit-address-family`."""

from migration import *

TEXT = frr(rest="route-map NOTHING deny 10", head=f"""\
 address-family ipv6 unicast
  neighbor {X} activate
 {"exit-address-family" if CONTROL else "!"}
 network 17.0.0.0/8
 neighbor {X} route-map NOTHING in
""")


def check(lab):
    found = differences(lab, TEXT, [(X, "16.0.0.0/24", {}), (A, "16.0.1.0/24", {})], [B])
    return [it for it in found if it.startswith("16.")]


new, _ = imported(TEXT, without="network")
if not new:
    sys.exit(0)
run(check, new, seconds=60)
