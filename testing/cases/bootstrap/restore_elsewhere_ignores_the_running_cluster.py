#!/usr/bin/env python3
"""An operator restores a backup on three spare machines, with their addresses in the file, while the cluster still runs. The command is
not refused and needs no option, although all three nodes answer at the addresses in the backup. When the spare machines start, two clusters
answer for the service address, and the real one's sessions end. The manual's step 1, to stop all nodes, was skipped.

Promises: G29, no unforced command ends a session that it did not name; B5. O16 has this guard for `recover`, and the restore shares it for
nodes that it leaves out.

CONTROL=1 makes the spare machines a shadow."""

from disks import *


def check(net):
    plant = Plant(net, 6)
    plant.found([0, 1, 2])
    peers = [plant.connect(f"198.19.0.{n}") for n in range(1, 13)]
    backup = shutil.copy(plant.path(0, "data/state"), f"{net.files}/state.backup")
    spare = re.sub(r'name = "n(\d)"', lambda it: f'name = "n{int(it[1]) - 3}"', plant.text([3, 4, 5]))
    for i in 3, 4, 5:
        plant.install(i, spare)
    plant.place = lambda i: ["--config", plant.path(i, "stratus.toml"), "--node", f"n{i % 3}", "--data-dir", plant.path(i, "data")]
    if plant.create(3, "--from", backup, *["--shadow"] * CONTROL)[0]:
        return []
    since = time.monotonic()
    plant.give_id(4, 5)
    plant.start(3, 4, 5)
    wait_for(lambda: all(it.ended for it in peers), 25)
    return ended(peers, since)


wiring.main(check)
