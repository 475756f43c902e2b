#!/usr/bin/env python3
"""A restore undoes a confirmed change that its backup has, for all nodes, if one node has another IP address.

The router is replaced, and its new MAC is applied in `gateway_macs`. As the manual allows, the nodes' files stay as they are. After a backup,
n2 is rebuilt with another address on the same network, and that address is put into the files. The restore takes the old pin from the file
for the whole cluster, names no pin, and no peer gets a session.

Promises: O15, O14.
CONTROL=1: n2 keeps its address."""

import re
import shutil

from disks import Plant
from speakers import say
from wiring import CONTROL, main

OLD, NEW = "02:00:00:00:00:01", "02:00:00:00:00:02"


def check(net):
    plant = Plant(net)
    plant.head = plant.head.replace("[steering]\n", f'[steering]\ngateway_macs = {{ "198.18.0.254" = "{OLD}" }}\n')
    net.sh("r", f"ip link set eth0 address {OLD}")
    plant.found([0, 1, 2])
    net.sh("r", f"ip link set eth0 address {NEW}")
    master = net.write("m0/master.toml", plant.installed(0).replace(OLD, NEW))
    assert not plant.tell(0, "config", "apply", master, "--force")[0]
    assert plant.settle(0) and plant.connect("198.19.0.1", 15)
    backup = shutil.copy(plant.path(0, "data/state"), f"{net.files}/backup")
    plant.kill(0, 1, 2)
    plant.wipe(0, 1, 2)
    if not CONTROL:
        net.sh("n2", "ip address del 10.1.0.12/24 dev eth0; ip address add 10.1.0.42/24 dev eth0")
        for i in range(3):
            plant.install(i, plant.installed(i).replace("10.1.0.12", "10.1.0.42"))
    if plant.create(0, "--from", backup)[0]:
        assert not CONTROL
        return []
    plant.give_id(1, 2)
    plant.start(0, 1, 2)
    has_session = plant.connect("198.19.0.2", 25)
    plant.tell(0, "show", "cluster")
    say(*re.findall("gateway_macs.*", plant.do(0, "config", "show")[1]))
    return ["no peer gets a session in 25 s after the restore"] * (not has_session)


main(check)
