#!/usr/bin/env python3
"""A rollback does not undo a mistyped address for the node that the mistake has put out of service.

A file with the wrong port for every node is applied. n2 restarts, listens on its usual address, and cannot rejoin. The operator rolls back.
n2 runs and listens on the earlier address, but keeps the mistyped one.

Promise: C13 (a node keeps its present address unless it listens on the earlier one).
CONTROL=1: n2 does not restart."""

import time

from disks import Plant
from wiring import CONTROL, main

NODE = 2


def check(net):
    plant, other = Plant(net), (NODE + 1) % 3
    plant.found([0, 1, 2])
    wrong = net.write("m0/wrong.toml", plant.installed(0).replace(":7179", ":7197"))
    assert not plant.tell(other, "config", "apply", wrong, "--if-version", 1)[0]
    if not CONTROL:
        plant.kill(NODE)
        plant.start(NODE)
    time.sleep(8)
    plant.tell(other, "show", "cluster")
    assert not plant.tell(other, "config", "rollback")[0]
    is_whole = plant.settle(other, 20)
    plant.tell(other, "show", "cluster")
    return ["the cluster is still degraded 20 s after the rollback"] * (not is_whole)


main(check)
