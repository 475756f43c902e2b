#!/usr/bin/env python3
"""A node starts beside its running cluster, and cannot join. The message that names the mistake is replaced by one which takes the
operator's own cluster for a stranger, and ends in "otherwise stop the cluster that runs there".

HOW=new (the default): it has not been added yet. HOW=id: its file has a wrong `id`. HOW=removed: it was removed while it was down.

Promise: a waiting node gives the reason (runbook: No majority).
Cause: `why` (cluster/src/member/waiting.rs) puts the obstacle of bug 348's fix before all those reasons.
CONTROL=1: that node does not hear the peers' segment."""

from disks import *

HOW = os.environ.get("HOW", "new")
REASON = {"new": "stratus node add", "id": "check the `id`", "removed": "has been removed, or its name"}[HOW]


def check(net):
    plant = Plant(net, 4)
    plant.found([0, 1, 2] if HOW == "new" else [0, 1, 2, 3])
    plant.kill(3)
    assert plant.settle(0, whole=False)
    assert HOW != "removed" or not plant.tell(0, "node", "remove", "n3", "--force")[0]
    plant.install(3, with_id(plant.text(range(4)), "0123456789abcdef" if HOW == "id" else plant.id))
    if CONTROL:
        net.sh(None, "ip link set n3-eth1 nomaster")
    plant.start(3)
    time.sleep(8)
    said = plant.tell(3, "show", "cluster")[1]
    return [f"it does not say {REASON!r}, but {said!r}"] * (REASON not in said)


main(check)
