#!/usr/bin/env python3
"""A backup that was taken during a `--confirm-within` change, and is restored with `--shadow`, gives a cluster that never serves.

No node enters service until the expired change is rolled back, a silent cluster refuses that rollback, and `upgrade force`,
which `cluster create` advises, needs a node in service.

Promises: C12, O15, U10.
CONTROL=1: the change has not expired yet."""

from disks import *


def check(net):
    plant = Plant(net)
    plant.found([0, 1, 2])
    trial = net.write("m0/trial.toml", plant.installed(0).replace("[router]\n", '[router]\ndisabled_peers = ["198.19.9.1"]\n'))
    assert not plant.tell(0, "config", "apply", trial, "--confirm-within", "1h" if CONTROL else "6s")[0]
    backup = shutil.copy(plant.path(0, "data/state"), f"{net.files}/backup")
    plant.kill(0, 1, 2)
    plant.wipe(0, 1, 2)
    time.sleep(7)
    assert not plant.create(0, "--from", backup, "--shadow")[0]
    plant.give_id(1, 2)
    plant.start(0, 1, 2)
    plant.settle(0, 25)
    status, told = plant.tell(0, "upgrade", "force", "--to", plant.path(0, "stratus.toml"), "--node", "n0", "--force")
    say(*net.log("cannot roll")[:1])
    return [f"no peer gets a session: {told}"] * bool(status or not plant.connect("198.19.0.1"))


main(check)
