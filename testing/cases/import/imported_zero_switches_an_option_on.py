#!/usr/bin/env python3
"""BIRD takes a number for a switch, as in `define MAINTENANCE = 0;` and `disabled MAINTENANCE;`. `import` takes 0 for on, and lists no line.
So Stratus refuses a peer that BIRD serves. The same goes for `rr client 0`, `passive 0` and `bfd 0`.

Promises: I2, I3.
Cause: `is_on` in the BIRD reader knows only `off` and `no`.
CONTROL=1 says `disabled no`."""

from migration import *

TEXT = bird("define MAINTENANCE = 0;").replace(f"neighbor {B}", f"disabled {'no' if CONTROL else 'MAINTENANCE'}; neighbor {B}")


def check(lab):
    with old_reflector(lab, TEXT):
        to_old(B), to_new(A)
        try:
            Speaker(B)
        except OSError as error:
            return [f"`import` lists no line, and BIRD serves {B}, but Stratus does not: {error}"]
    return []


run_imported(TEXT, check)
