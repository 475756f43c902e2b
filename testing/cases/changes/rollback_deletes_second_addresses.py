#!/usr/bin/env python3
"""A second path is added as the manual says: apply, copy the file, restart. A rollback to a version from before deletes
the `second_address` on which each node listens.

Promises: C13, and "keeps its present `address` and `second_address`" of docs/operating.md.
Cause: `kept_by_rollback` (control/src/addresses.rs) kept one only if the earlier version had another.
CONTROL=1: the nodes have not restarted, so they listen on none, and the rollback must undo the addition."""

from disks import *


def check(net):
    plant = Plant(net, second=True)
    plant.second = False
    plant.found([0, 1, 2])
    plant.second = True
    text = plant.text(plant.machines)
    assert not plant.tell(0, "config", "apply", net.write("next.toml", text))[0]
    for i in [] if CONTROL else plant.machines:
        plant.install(i, text)
        plant.kill(i, how=signal.SIGTERM)
        plant.start(i)
        assert plant.settle(i)
    assert not plant.tell(0, "config", "rollback")[0]
    left = plant.do(0, "config", "show")[1].count("second_address")
    return [f"after the rollback, {left} of 3 nodes have a second address"] * (left != (0 if CONTROL else 3))


main(check)
