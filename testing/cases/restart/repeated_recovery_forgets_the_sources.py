#!/usr/bin/env python3
"""A recovery that is repeated on the right node, as step 5 of the runbook says, has deleted every copy of `peers`, `roas` and `costs`.

n0 misses a change, the power fails, and n2 stays dead. The operator recovers on n0, is told that n1 has saved a newer configuration, and
recovers there. A client with graceful restart returns first. It is sent End-of-RIB at once, and so drops the routes that it has kept,
although their source, a peer of a range, is back 8 s later.
HOW=twice: a backup is restored, and the command is run again, as the manual allows. HOW=rebuilt: it is restored once, on a machine with a new disk.

Promises: O16, O15, and the wait for "every peer that had routes" of docs/graceful-restart.md.
Cause: `open` (stratus/src/run.rs) and `create` (stratus/src/create.rs) call `forget_what_was_learned` for any other id, also that of the cluster
which the new one carries on. It came with the fixes of bugs 1454 and 1525.
CONTROL=1: the command is run once, on n1, whose disk is sound."""

from disks import *

HOW, KEY = os.environ.get("HOW", "recover"), route(V4, "16.0.0.0/24")


def check(net):
    plant = Plant(net)
    plant.head = plant.head.replace('role = "client"', 'role = "client"\ngraceful_restart = true\nrestart_time = 600')

    def source():
        it = plant.connect("198.19.0.1", restart=600)
        it.send(it.announcement([KEY]))
        it.end_of_rib(V4)

    def begin(at, *words, verb="create"):
        assert not plant.create(at, *words, verb=verb)[0]
        plant.give_id(0, 1, 2)

    plant.found([0, 1, 2])
    source()
    client = plant.connect("198.19.0.2", restart=600)
    assert wait_for(lambda: KEY in client.table, 20)
    time.sleep(2)
    plant.kill(0)
    assert plant.settle(1, whole=False) and not plant.tell(1, "peer", "disable", "198.19.9.9")[0]
    plant.kill(1, 2)
    assert all(os.path.getsize(plant.path(i, "data/peers")) for i in range(3))
    if HOW == "recover":
        words = "--with", "n0", "n1", "--without", "n2", "--force"
        if not CONTROL:
            begin(0, *words, verb="recover")
            plant.start(0, 1)
            assert wait_for(lambda: time.sleep(0.3) or "has saved a newer" in plant.do(0, "show", "cluster")[1] + plant.do(1, "show", "cluster")[1], 20)
            plant.kill(0, 1)
        begin(1, *words, verb="recover")
        plant.start(0, 1)
    else:
        backup = shutil.copy(plant.path(1, "data/state"), f"{net.files}/backup")
        if HOW == "rebuilt" and not CONTROL:
            plant.wipe(1)
        for _ in range(1 + (HOW == "twice" and not CONTROL)):
            begin(1, "--from", backup, "--discard-newer")
        plant.start(0, 1, 2)
    assert plant.settle(1, whole=False)
    client = plant.connect("198.19.0.2", 20, restart=600)
    client.end_of_rib(V4)
    is_early = wait_for(lambda: client.ends_of_rib, 8)
    source()
    assert wait_for(lambda: KEY in client.table and client.ends_of_rib, 30)
    return ["the client got End-of-RIB with an empty table, before the source was back"] * is_early


main(check)
