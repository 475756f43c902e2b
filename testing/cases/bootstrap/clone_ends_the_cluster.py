#!/usr/bin/env python3
"""Three machines are cloned for a test bench, where one node is then removed. By mistake the clones are on the peers' segment for a second.
That can reset sessions, but the cluster must go on.

The clones have a later secret than the cluster, just as the cluster has beside old images (bug 348)."""

from disks import *


def check(net):
    plant = Plant(net, 6)
    plant.found([0, 1, 2])
    net.switch("bench")
    net.switch("bench-seg")
    for original, clone in (0, 3), (1, 4), (2, 5):
        net.sh(None, f"ip link set n{clone}-eth0 master bench; ip link set n{clone}-eth1 master bench-seg")
        net.sh(f"n{clone}", f"ip address flush dev eth0; ip address add 10.1.0.{10 + original}/24 dev eth0")
        shutil.copy(plant.path(original, "data/state"), plant.path(clone, "data/state"))
        place = ["--config", plant.install(clone, plant.installed(original)), "--data-dir", plant.path(clone, "data")]
        net.spawn(f"n{clone}", f"clone{original}", STRATUS, "run", *place, "--node", f"n{original}", "--threads", "1")
    assert plant.settle(3)
    assert not plant.tell(3, "node", "remove", "n2")[0]
    time.sleep(2)
    for switch in "seg", "bench-seg":
        net.sh(None, f"ip link set n3-eth1 master {switch}; ip link set n4-eth1 master {switch}")
        time.sleep(1)
    return ["the cluster is down"] * (not plant.settle(0, 15) or not plant.connect("198.19.0.1"))


main(check)
