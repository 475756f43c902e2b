#!/usr/bin/env python3
"""Images of two replaced nodes boot on the peers' segment, where the cluster announces its address. Their ports there get a carrier 6 s
late, as with LACP or spanning tree. They form a second cluster, which then resets the client's session.

Promise: P5, "a starting node also forms none while an unknown MAC announces the service address". It is a form of bug 348.
Cause: the images speak as soon as their ports forward, and are told up to 0.25 s later that they are superseded.
BUSY=1: the client sends all the time, and so also just then.
CONTROL=1: the ports are up from the start."""

from disks import *


def check(net):
    plant = Plant(net, 5)
    plant.found([0, 1])
    images = [shutil.copy(plant.path(i, "data/state"), f"{net.files}/image{i}") for i in (0, 1)]
    for count in 4, 5:
        assert not plant.tell(0, "config", "apply", net.write("next.toml", plant.text(range(count))))[0]
        for i in set(range(count)) - set(net.nodes):
            plant.install(i, plant.text(range(2, 5) if i == 4 else range(5)))
            plant.start(i)
        assert plant.settle(count - 1)
    net.switch("bench")
    for i, image in enumerate(images):
        assert plant.settle(2) and not plant.tell(2, "node", "remove", f"n{i}")[0]
        plant.kill(i)
        plant.wipe(i)
        shutil.copy(image, plant.path(i, "data/state"))
        net.sh(None, f"ip link set n{i}-eth0 master bench; ip link set n{i}-eth1 {'up' if CONTROL else 'down'}")
    assert plant.settle(2)
    client = plant.connect("198.19.0.1", hold=9)
    plant.start(0, 1)
    time.sleep(6)
    net.sh(None, "ip link set n0-eth1 up; ip link set n1-eth1 up")
    for _ in range(200 * ("BUSY" in os.environ)):
        if not client.ended:
            client.send(message(4, b""))
        time.sleep(0.01)
    time.sleep(14)
    found = ["two clusters serve one address"] * all(plant.cluster(i) for i in (0, 2))
    return found + [f"the client's session ended: {client.ended}"] * bool(client.ended)


main(check, 150)
