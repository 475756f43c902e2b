#!/usr/bin/env python3
"""A hand-written `frr.conf` ends `address-family ipv4 vpn` with `!`, and goes on with `maximum-paths` and a route map. FRR leaves
the family at that line, so the map filters IPv4. `import` exits with 0, lists no line, and has it filter the VPN, so IPv4 routes leak.

Promise: I2. It is what is left of bugs 1610 and 1675. EVPN and flowspec do the same, and so do `redistribute` and `aggregate-address`.
Cause: `ends_a_family` (migrate/src/import/frr/lines.rs) does not know which statements these families lack.
CONTROL=1: the family ends with `exit-address-family`."""

from migration import *

TEXT = frr(rest="route-map NOTHING deny 10", head=f"""\
 address-family ipv4 vpn
  neighbor {X} activate
 {"exit-address-family" if CONTROL else "!"}
 maximum-paths ibgp 4
 neighbor {X} route-map NOTHING in
""")


def check(lab):
    found = differences(lab, TEXT, [(X, "16.0.0.0/24", {}), (A, "16.0.1.0/24", {})], [B])
    return [it for it in found if it.startswith("16.")]


run_imported(TEXT, check)
