#!/usr/bin/env python3
"""On nearly full disks, `config apply --confirm-within` succeeds, and `config confirm` is refused, although the disks have room for it.
The timer then undoes the change.

Promise: C12, and C5 ("refused if most disks are full"). It came with the fix of bug 1455.
Cause: `require_room_on_disks` (stratus/src/api/configuration/mod.rs) asks for room for the state and one more text. A confirmation adds no text.
CONTROL=1: the disks have room for one more text."""

from disks import *

SET = "[prefix_set.long]\nprefixes = [" + ", ".join(f'"16.{n // 256}.{n % 256}.0/24"' for n in range(9000)) + "]\n"


def check(net):
    plant = Plant(net)
    plant.found([0, 1, 2], SET)
    size = os.path.getsize(plant.path(0, "data/state"))
    for i in plant.machines:
        disk = os.statvfs(plant.path(i, "data"))
        with open(plant.path(i, "data/filler"), "wb") as file:
            file.write(bytes(disk.f_bavail * disk.f_bsize - int(size * (4.6 if CONTROL else 3.6))))
    text = plant.text(plant.machines, SET).replace('role = "client"', 'role = "client"\nmax_prefixes = 100')
    assert not plant.tell(0, "config", "apply", net.write("next.toml", text), "--confirm-within", "20s")[0]
    disk = os.statvfs(plant.path(0, "data"))
    free, size = disk.f_bavail * disk.f_bsize, os.path.getsize(plant.path(0, "data/state"))
    assert free > size + 50_000
    status, told = plant.tell(0, "config", "confirm")
    return [f"with {free} bytes free for a state of {size}, `config confirm` says: {told}"] * bool(status)


main(check)
