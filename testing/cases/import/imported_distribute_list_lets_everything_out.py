#!/usr/bin/env python3
"""On FRR a `distribute-list` lets only one prefix out to an eBGP peer. `import` lists the line as an unknown setting, but succeeds,
writes no `not_imported` line, and gives the peer `accept-all`. The cluster takes the file, and leaks the whole table.

Promises: I2, and docs/migration.md ("A policy that lacks a statement gets a line `not_imported_N`. Then `import` fails").
CONTROL=1 uses the same list in a route map, for which `import` fails."""

from migration import *

LIST = "access-list L seq 5 permit 17.0.0.0/24\n" + "route-map L permit 10\n match ip address L\nexit\n" * CONTROL
TEXT = frr(f"  neighbor {X} {'route-map' if CONTROL else 'distribute-list'} L out", LIST)
NEW, NOTES = imported(TEXT)
if NEW is None:
    print("ok: `import` fails:", *NOTES)
    sys.exit(0)


def check(lab):
    found = differences(lab, TEXT, [(A, "16.0.0.0/24", {}), (A, "17.0.0.0/24", {})], [X])
    return [f"`import` succeeds and the file is accepted, but {it}" for it in found]


run(check, NEW, seconds=90)
