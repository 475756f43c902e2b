#!/usr/bin/env python3
"""Five nodes are restored from a backup, and the master copy with the new `id` is sent to n1 to n4. It arrives empty, as after a
failed `ssh ... 'cat >stratus.toml'` or a loss of power just after the copy. HOW=utf16 has it saved by Windows PowerShell instead, with the new id in it.
n1 to n4 start as the old cluster, `stratus wait` returns, and a `peer disable` is confirmed. When the files are mended, that change is gone.
The scan for the id finds none in such a file, and the node takes its disk's.

Promises: O12, no confirmed change is lost; C2. A refusal to start counts as a pass.

CONTROL=1 copies the file as it is."""

from disks import *


def check(net):
    plant, others = Plant(net, 5), [1, 2, 3, 4]
    plant.found([0, *others])
    time.sleep(1)
    backup, old = shutil.copy(plant.path(0, "data/state"), f"{net.files}/state.backup"), plant.id
    plant.stop_all(0)
    assert not plant.create(0, "--from", backup, "--discard-newer")[0]
    master = plant.text(plant.machines)
    for i in others:
        with open(plant.path(i, "stratus.toml"), "wb") as file:
            file.write(master.encode() if CONTROL else master.encode("utf-16") * (os.environ.get("HOW") == "utf16"))
    plant.start(*plant.machines)
    if plant.tell(1, "wait", "--timeout", "20s")[0] or plant.tell(1, "peer", "disable", "198.19.0.9")[0]:
        assert not CONTROL
        return []
    found = ["the old cluster has formed again"] * (plant.cluster(1)["id"] == old)
    plant.kill(*plant.machines)
    for i in others:
        plant.install(i, master)
    plant.start(*plant.machines)
    assert plant.settle(0)
    return found + ["a change that was confirmed after the restore is lost"] * (not plant.disabled(0))


wiring.main(check)
