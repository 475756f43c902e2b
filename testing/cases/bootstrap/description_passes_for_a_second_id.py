#!/usr/bin/env python3
"""A valid file has a description of several lines, one of which begins with `[cluster`, and a later one has the word "id".
`config check` passes and the cluster runs, but `cluster recover` says that the `id` is mistyped, or is there twice.

Promise: O16.
Cause: `identity_of` (config/src/identity.rs) reads line by line, also a file that is valid TOML. `refuse_outdated` calls it for every source.
CONTROL=1: the line has no brackets."""

from disks import *

NOTE = f'''[[peer]]
address = "198.19.0.9"
group = "clients"
description = """
{"cluster B:" if CONTROL else "[cluster B]"} the other reflector
circuit id 4711
"""
'''


def check(net):
    plant = Plant(net)
    plant.found([0, 1, 2], NOTE)
    assert not plant.tell(0, "config", "check", plant.path(0, "stratus.toml"))[0]
    plant.kill(0, 1, 2)
    status, told = plant.create(0, "--with", "n0", "--without", "n1", "n2", "--force", verb="recover")
    return [f"the recovery is refused: {told}"] * bool(status)


main(check)
