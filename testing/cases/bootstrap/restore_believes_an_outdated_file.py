#!/usr/bin/env python3
"""A restore gives n2 back an address that, by the backup, it has left. The manual says that the command refuses that.

n2 is moved as the manual says, which leaves n0's file as it was. That file has no `id`, with which a node runs. With HOW=second it has the
id, and it is n2's `second_address` that has moved.

Promise: O15. It is the admitted rest of bug 810.
Cause: `refuse_outdated` (stratus/src/create.rs) needs the backup's id in the file, and knows only former values of `address`.
CONTROL=1: the file has the id, `address` has moved, and the restore is refused."""

from disks import *

IS_SECOND = os.environ.get("HOW") == "second" and not CONTROL
FORMER = "198.18.0.12:7179" if IS_SECOND else "10.1.0.12:7179"


def check(net):
    plant = Plant(net, second=IS_SECOND)
    plant.found([0, 1, 2])
    text = plant.text(plant.machines).replace(FORMER, FORMER.replace("7179", "7279"))
    assert not plant.tell(0, "config", "apply", net.write("next.toml", text))[0]
    plant.install(2, text)
    plant.kill(2, how=signal.SIGTERM)
    plant.start(2)
    assert plant.settle(0)
    backup = shutil.copy(plant.path(0, "data/state"), f"{net.files}/backup")
    plant.stop_all(0)
    plant.wipe(0, 1, 2)
    if not CONTROL and not IS_SECOND:
        plant.install(0, plant.installed(0).replace(f'id = "{plant.id}"\n', ""))
    if plant.create(0, "--from", backup, "--discard-newer")[0]:
        return []
    plant.give_id(1, 2)
    plant.start(0, 1, 2)
    has_formed = plant.settle(0, 10, whole=False)
    plant.tell(0, "show", "cluster")
    is_back = not has_formed or FORMER in plant.do(0, "config", "show")[1]
    return [f"the restore was not refused, and n2 is back at {FORMER}"] * is_back


main(check)
