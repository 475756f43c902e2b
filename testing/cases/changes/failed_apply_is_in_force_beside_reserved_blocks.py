#!/usr/bin/env python3
"""The case of bug 1455 on ext4, where 5% of the blocks are reserved, and the nodes may not use them, as under the packaged unit.
With 100 KB left to them, `config apply` of 170 KB fails, yet the change is in force, and nothing can be saved from then on.

Promise: C5.
Cause: `spare_bytes` (stratus/src/disk.rs) counts `blocks_free`, which has the reserved ones, and not `blocks_available`.
It needs loop devices.
CONTROL=1: the disks are tmpfs, which reserves nothing."""

from disks import *

LIST = ", ".join(f'"10.{it // 250}.{it % 250}.0/24"' for it in range(10_000))
POLICY = f'[policy.long]\ndefault = "accept"\nterm = [{{ match.prefix = [{LIST}], then.local_pref = 200 }}]\n'
UNPRIVILEGED = ["setpriv", "--bounding-set", "-sys_resource"]


def check(net):
    plant = Plant(net)
    for i in () if CONTROL else plant.machines:
        image, data = plant.path(i, "image"), plant.path(i, "data")
        net.sh(None, f"mkfs.ext4 -q -b 4096 -m 5 {image} 32M && tune2fs -u 1 {image} && mount -o loop {image} {data} && chmod 700 {data}")
    plant.prepare(plant.machines)
    for i in plant.machines:
        net.nodes[i] = net.spawn(f"n{i}", f"n{i}", *UNPRIVILEGED, STRATUS, "run", *plant.place(i), "--threads", "1")
    assert plant.settle(0)
    for i in plant.machines:
        disk = os.statvfs(plant.path(i, "data"))
        net.sh(None, f"fallocate -l {disk.f_bavail * disk.f_frsize - 100_000} {plant.path(i, 'data/filler')}")
    text = plant.text(plant.machines, POLICY).replace('role = "client"', 'role = "client"\nimport = "long"')
    status, told = plant.do(0, "config", "apply", net.write("next.toml", text))
    say(status, told[-300:])
    is_in_force = "policy.long" in plant.do(0, "config", "show")[1]
    plant.tell(0, "peer", "disable", "198.19.0.1")
    return ["`config apply` has failed, and its change is in force"] * bool(status and is_in_force)


main(check)
