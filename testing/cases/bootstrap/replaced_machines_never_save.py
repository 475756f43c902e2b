#!/usr/bin/env python3
"""The three machines are replaced in turn, as operating.md says. On the new ones the data folder is not writable, by one mistake in the way
that they are set up. Each node starts and joins all the same, and `wait --redundant`, which is to say when the next machine may be touched,
exits with 0 each time. The configuration is then on no disk. After a loss of power no cluster forms, and a confirmed `peer disable` is gone.

Promises: O9 (step 5, "run `stratus wait --redundant` before you touch another node"); O12, no confirmed change is lost.

CONTROL=1 gives the new machines writable folders."""

from disks import *

PEER = "198.19.0.9"


def check(net):
    plant = Plant(net)
    plant.found([0, 1, 2])
    assert not plant.tell(0, "peer", "disable", PEER)[0]
    for i in plant.machines:
        plant.kill(i)
        plant.wipe(i)
        if not CONTROL:
            net.sh(None, f"mount -o remount,ro {plant.path(i, 'data')}")
        plant.start(i)
        if plant.tell(i, "wait", "--redundant", "--timeout", "20s")[0]:
            assert not CONTROL
            return []
    plant.tell(0, "show", "cluster")
    plant.kill(0, 1, 2)
    plant.start(0, 1, 2)
    if plant.settle(0, 20) and plant.disabled(0) == {PEER}:
        return []
    plant.tell(0, "show", "cluster")
    return ["`wait --redundant` passed after each replacement, and no disk has the confirmed configuration"]


wiring.main(check)
