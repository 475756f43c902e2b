#!/usr/bin/env python3
"""A node that is off while its cluster runs 0.2.0 for a while never joins again, and calls the cluster's record forged.

A node is removed, so a secret is drawn. n4 is off. The others are stopped, run 0.2.0, which reads their disks but saves them without
the secret, and are upgraded again. n4 returns with its intact, older disk. EARLIER_BIN names 0.2.0's program.

Promises: O11, and that a node with an old disk catches up.
CONTROL=1: the same restarts without 0.2.0."""

import os
import sys
import time

import disks
from speakers import say
from wiring import CONTROL, STRATUS, main

EARLIER = STRATUS if CONTROL else os.environ.get("EARLIER_BIN")


def check(net):
    plant = disks.Plant(net, 6)
    plant.found(list(range(6)))
    assert not plant.tell(0, "node", "remove", "n5")[0]
    plant.kill(5)
    assert plant.settle(0)
    time.sleep(2)
    plant.kill(4)
    for disks.STRATUS in EARLIER, STRATUS:
        plant.kill(0, 1, 2, 3)
        plant.start(0, 1, 2, 3)
        assert plant.settle(0, whole=False)
    plant.start(4)
    has_joined = plant.settle(0, 25)
    plant.tell(4, "show", "cluster")
    say(*net.log("forged")[:3])
    found = ["n4 does not join in 25 s"] * (not has_joined)
    plant.kill(*range(5))
    plant.start(1, 2, 3, 4)
    return found + ["after a loss of power, four of five nodes form no cluster"] * (not plant.settle(1, 25, whole=False))


if not EARLIER:
    print("set EARLIER_BIN", file=sys.stderr)
    sys.exit(2)
main(check, 200)
