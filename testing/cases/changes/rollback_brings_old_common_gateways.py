#!/usr/bin/env python3
"""A cluster is restored at a site with other node addresses and another gateway, which its file names under `[steering]`, as usual.
The operator applies that file. A later rollback to a version of the backup keeps the addresses, takes the former site's gateway, and ends every session.

Cause: `with_present_places` keeps only the gateways that stand in `[[node]]`. The restore writes them there, but the operator's file does not.
Promises: O1, C13, O14. It is what is left of bug 1272.
CONTROL=1 does not apply the file."""

from disks import *


def check(net):
    plant = Plant(net)
    plant.found([0, 1, 2])
    assert not plant.tell(0, "peer", "disable", "198.19.0.9")[0]
    assert plant.settle(0)
    backup = shutil.copy(plant.path(0, "data/state"), f"{net.files}/backup")
    text = plant.json(0, "config", "show")["text"].replace("10.1.0.1", "10.1.0.4").replace("198.18.0.254", "198.18.0.253")
    plant.kill(0, 1, 2)
    plant.wipe(0, 1, 2)
    net.sh("r", "ip address del 198.18.0.254/24 dev eth0; ip address add 198.18.0.253/24 dev eth0")
    for i in range(3):
        net.sh(f"n{i}", f"ip address del 10.1.0.1{i}/24 dev eth0; ip address add 10.1.0.4{i}/24 dev eth0")
        plant.install(i, text)
    assert not plant.create(0, "--from", backup)[0]
    plant.give_id(1, 2)
    plant.start(0, 1, 2)
    assert plant.settle(0)
    peers = [plant.connect(f"198.19.0.{n}") for n in (1, 2, 3)]
    for verb in ["diff", "apply"] * (not CONTROL):
        assert not plant.tell(0, "config", verb, plant.path(0, "stratus.toml"))[0]
    plant.tell(0, "config", "history")
    since = time.monotonic()
    plant.tell(0, "config", "rollback", 1)
    wait_for(lambda: all(it.ended for it in peers), 15)
    return ended(peers, since)


wiring.main(check)
