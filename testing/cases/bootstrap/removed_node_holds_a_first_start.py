#!/usr/bin/env python3
"""n3 is removed, and left running. The operator later begins anew: the three members are stopped, and started with empty disks and their
file of three nodes. They must form a cluster: "A removed node cannot keep a cluster from forming in this way" (docs/guarantees.md).
If they do not, n3 is switched off.

CONTROL=1 stops n3 after its removal."""

from machines import *


def check(site):
    site.found([0, 1, 2, 3])
    assert not site.tell(0, "node", "remove", "n3")[0] and site.settle(0)
    os.environ.get("CONTROL") and site.kill(3)
    time.sleep(5)
    site.kill(0, 1, 2)
    for i in range(3):
        site.wipe(i)
    site.prepare(range(3), site.text(range(3)))
    site.start(0, 1, 2)
    if site.settle(0, 15):
        return []
    site.kill(3)
    return ["a removed node keeps the cluster from forming"] + ["even once it is off"] * (not site.settle(0, 15))


on_site(check, nodes=4)
