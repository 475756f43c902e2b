#!/usr/bin/env python3
"""FRR's `set extcommunity rt` repeats a target that the route has already, and the imported term does not. Both mean the same,
but `compare --with --to` reports the route, blames the policies, and fails. No policy can make the two agree.

Promise: I5.
Cause: `compare` sorts the communities, and does not remove repeats.
CONTROL=1: the route comes with another target."""

from migration import *

TEXT = frr(f"  neighbor {X} route-map IN in", "route-map IN permit 10\n set extcommunity rt 1:1\nexit")


def check(lab):
    with old_reflector(lab, TEXT):
        old, new = both_reflect(X, targets=["1:2" if CONTROL else "1:1"])
        assert table(old) == table(new)
        done = compare(lab, "--with", OLD, "--source", WATCHER, "--to", B, "--patience", "3s")
        assert "The two agree on" in done.stdout, done.stderr
        return [f"both send the same targets, and `compare` says: {done.stdout}"] * bool(done.returncode)


run_imported(TEXT, check)
