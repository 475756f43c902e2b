#!/usr/bin/env python3
"""The sole survivor of a recovery was drained. It serves, but step 7 of the runbook, adding nodes, is refused with the advice to use `node remove --force`.

Promises: O16, O7.
Cause: `check_nodes` (cluster/src/raft/state/submissions.rs) counts no drained node, also if that does all the work, and has one text for additions and removals.
CONTROL=1: the survivor was not drained."""

from disks import *


def check(net):
    plant = Plant(net)
    plant.found([0, 1, 2])
    assert CONTROL or not plant.tell(0, "node", "drain", "n0")[0]
    plant.kill(0, 1, 2)
    assert not plant.create(0, "--with", "n0", "--without", "n1", "n2", "--force", verb="recover")[0]
    plant.start(0)
    assert not plant.tell(0, "wait", "--timeout", "20s")[0] and plant.connect("198.19.0.1")
    file = plant.install(0, plant.text(plant.machines))
    plant.tell(0, "config", "diff", file)
    status, told = plant.tell(0, "config", "apply", file)
    return [f"adding nodes is refused: {told}"] * bool(status and "undrain" not in told)


main(check)
