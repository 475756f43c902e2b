#!/usr/bin/env python3
"""`cluster recover --with` calls the newest disk out of date, and sends the operator round in a circle.

n4 is removed while it is off. Later only n0 and n4 are left. On n0 the command says "out of date; run this on n4". There it succeeds,
no cluster forms, and n0 says to repeat it on n0, or to add `--discard-newer`, which would lose confirmed changes.
The command takes every unknown survivor for one that was added later, although the history lists the removed nodes.

Promises: O16, O18.
CONTROL=1: n4 is not removed."""

from disks import *


def check(net):
    plant = Plant(net, 5)
    recover = lambda i: plant.create(i, "--with", "n0", "n4", "--without", "n1", "n2", "n3", "--force", verb="recover")
    plant.found([0, 1, 2, 3, 4])
    plant.kill(4)
    assert plant.settle(0, whole=False)
    assert CONTROL or not plant.tell(0, "node", "remove", "n4")[0]
    assert not plant.tell(0, "peer", "disable", "198.19.0.9")[0]
    plant.kill(0, 1, 2, 3)
    if "run this on n4" not in recover(0)[1]:
        return []
    assert not recover(4)[0]
    plant.give_id(0)
    plant.start(0, 4)
    assert wait_for(lambda: "has saved a newer" in plant.do(0, "show", "cluster")[1], 20)
    plant.kill(0, 4)
    return ["n0 has the newer disk, and is told again that it is out of date"] * ("run this on n4" in recover(0)[1])


main(check)
