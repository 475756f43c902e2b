#!/usr/bin/env python3
"""After a loss of power no cluster forms, if the files have no `id` and a bracket is missing from `steering.gateways`.

`id` defaults to that of the disk, and a node reads no gateways from its file. But the mistake hides `steering.interface`, so the
node's own entry cannot be built, and the file counts as blank, although its `[cluster]` and `[[node]]` are sound.

Promises: O11, and configuration.md: "An error elsewhere does not stop a node that has a saved configuration".
CONTROL=1: the bracket is missing under `[router]`."""

from disks import *


def check(net):
    plant, end = Plant(net), '"2001:db8::1"' if CONTROL else '"2001:db8::fe"'
    plant.found([0, 1, 2])
    for i in plant.machines:
        plant.install(i, re.sub(r"(?m)^id = .*\n", "", plant.installed(i)).replace(end + "]", end))
    plant.kill(0, 1, 2)
    plant.start(0, 1, 2)
    return [] if plant.settle(0, 20) else ["no cluster forms: " + plant.do(0, "show", "cluster")[1]]


main(check)
