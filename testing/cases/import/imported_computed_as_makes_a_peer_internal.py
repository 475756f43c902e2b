#!/usr/bin/env python3
"""BIRD takes an expression for an AS number, as in `define UPSTREAM = 64000 + 1;`. `import` lists no line, and makes that eBGP peer an
internal non-client, so Stratus refuses its session.

Promises: I2, I3.
Cause: `option` (migrate/src/import/bird/mod.rs) takes a word after `as` that is no number for no AS at all.
CONTROL=1: the constant is a plain number."""

from migration import *

TEXT = bird(f"define UPSTREAM = {'64001' if CONTROL else '64000 + 1'};").replace("as 64001", "as UPSTREAM")


def check(lab):
    with old_reflector(lab, TEXT):
        to_old(X), to_new(A)
        try:
            Speaker(X)
        except OSError as error:
            return [f"`import` lists no line, and BIRD serves {X}, but Stratus does not: {error}"]
    return []


run_imported(TEXT, check)
