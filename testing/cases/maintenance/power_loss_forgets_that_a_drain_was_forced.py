#!/usr/bin/env python3
"""A node is drained with `--force`, so by the manual it never takes work back. After a loss of power it does, as the last resort.

Promise: O3, and "unless its drain was forced" of docs/operating.md.
Cause: `Record` (cluster/src/storage/record.rs) saves which nodes are drained, but not `drain_is_forced`.
CONTROL=1: there is no loss of power."""

from disks import *


def check(net):
    plant = Plant(net)
    second_switch(net, "n1-eth1", "n2-eth1")
    plant.found([0, 1, 2])
    assert not plant.tell(0, "node", "drain", "n0", "--force")[0]
    if not CONTROL:
        plant.kill(0, 1, 2)
        plant.start(0, 1, 2)
    assert plant.settle(0, whole=False) and all(plant.connect(it) for it in FAR)
    net.sh(None, "ip link set trunk down")
    works = wait_for(lambda: time.sleep(0.2) or (plant.cluster(1) or {}).get("last_resorts"), 8)
    return ["n0 takes work, although its drain was forced"] * works


main(check)
