#!/usr/bin/env python3
"""An upstream's `filter-list` on FRR denies `_64512-65534_`, which matches nothing there, and permits the rest.
`import` turns the whole list into "reject every route". It lists a line, but succeeds and writes no `not_imported`
line, so the cluster takes the file as it is, and the clients get none of the upstream's routes.

Promises: I2, and docs/migration.md ("A policy that lacks a statement gets a line `not_imported_N`. Then `import`
fails, and the file is refused").
CONTROL=1 uses the same list in a route map, for which `import` fails."""

from migration import *

LIST = "bgp as-path access-list L seq 5 deny _64512-65534_\nbgp as-path access-list L seq 10 permit .*\n"
TEXT = frr(f"  neighbor {X} {'route-map' if CONTROL else 'filter-list'} L in", LIST + "route-map L permit 10\n match as-path L\nexit\n" * CONTROL)
NEW, NOTES = imported(TEXT)
if NEW is None:
    print("ok: `import` fails:", *NOTES)
    sys.exit(0)


def check(lab):
    found = differences(lab, TEXT, [(X, "16.0.0.0/24", {}), (A, "17.0.0.0/24", {})], [B])
    return [f"`import` succeeds and the file is accepted, but {it}" for it in found]


run(check, NEW, seconds=90)
