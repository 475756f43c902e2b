#!/usr/bin/env python3
"""On FRR, `aggregate-address ... summary-only` keeps the more specific routes from every peer. `import` succeeds, writes no `not_imported` line,
and only advises to have a client announce the aggregate. The cluster then leaks those routes to an eBGP peer.

Cause: `global` in import/frr/mod.rs takes every `aggregate-address` for one that only originates a route.
Promises: I2, and docs/migration.md (a statement that may filter routes bars the file). It is what is left of bug 1274.
CONTROL=1 leaves out `summary-only`."""

from migration import *

TEXT = frr("  aggregate-address 16.0.0.0/8" + " summary-only" * (not CONTROL))
NEW, NOTES = imported(TEXT)
if NEW is None:
    print("ok: `import` fails:", *NOTES)
    sys.exit(0)


def check(lab):
    found = differences(lab, TEXT, [(A, "16.0.0.0/24", {}), (A, "17.0.0.0/24", {})], [X])
    return [f"`import` succeeds and the file is accepted, but {it}" for it in found if not it.startswith("16.0.0.0/8")]


run(check, NEW, seconds=90)
