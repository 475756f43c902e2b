#!/usr/bin/env python3
"""n2 is given a `second_address`, which leaves n0's file as it was. A restore on n0 takes that file's word, although the backup shows it
to be the older of the two, and n2 has no second path any more.

Promises: O15, D8. It is the mirror image of bug 1631.
Cause: `refuse_outdated` (stratus/src/create.rs) finds `has_left_second`, and then drops it, as the file's value is None.
CONTROL=1: n0's file is up to date."""

from disks import *

SECOND = 'second_address = "198.18.0.12:7179"\n'


def check(net):
    plant = Plant(net, second=True)
    for i in range(3):
        plant.install(i, plant.text(plant.machines).replace(SECOND, ""))
    assert not plant.create(0)[0]
    plant.give_id(1, 2)
    plant.start(0, 1, 2)
    assert plant.settle(0)
    text = plant.text(plant.machines)
    assert not plant.tell(0, "config", "apply", net.write("next.toml", text))[0]
    for i in (0, 2) if CONTROL else (2,):
        plant.install(i, text)
    plant.kill(2, how=signal.SIGTERM)
    plant.start(2)
    assert plant.settle(0)
    backup = shutil.copy(plant.path(0, "data/state"), f"{net.files}/backup")
    plant.stop_all(0)
    plant.wipe(0, 1, 2)
    if plant.create(0, "--from", backup)[0]:
        assert not CONTROL
        return []
    plant.give_id(1, 2)
    plant.start(0, 1, 2)
    assert plant.settle(0, whole=False)
    return ["the restore was not refused, and n2 has lost its second address"] * (SECOND not in plant.do(0, "config", "show")[1] + "\n")


main(check)
