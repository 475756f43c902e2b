#!/usr/bin/env python3
"""Images of the first two nodes boot after both have been replaced. They share the peers' segment with the cluster, and no member reaches them.

HOW=first: the images boot while the cluster has no power, and it comes back after them. That must give one cluster too.
HOW=together: all five boot at once.
HOW=own: there are no images. Two members of three restart again and again, at times just after the third, and must not wait for it.

Promise: P5. Bug 347 differs only in why no member calls the images.
Cause: only a cluster's first start listened for another on its address.
CONTROL=1: the members reach the images."""

from disks import *

HOW = os.environ.get("HOW")


def restart_own(plant):
    plant.found([0, 1, 2])
    found = []
    for last, gap in [(it, gap) for gap in (None, 0.05, 0.3) for it in range(3)]:
        others = sorted({0, 1, 2} - {last})
        began = time.monotonic()
        plant.kill(*others)
        plant.start(*others)
        if gap:
            time.sleep(gap)
            plant.kill(last)
            plant.start(last)
        assert wait_for(lambda others=others: time.sleep(0.1) or plant.cluster(others[0]), 30)
        say(f"n{last} restarts after {gap} s, and the cluster is back after {time.monotonic() - began:.1f} s")
        found += ["the nodes waited for their own announcements"] * (time.monotonic() - began > 9)
        assert plant.settle(0)
    return found


def check(net):
    if HOW == "own":
        return restart_own(Plant(net))
    plant = Plant(net, 5)
    plant.found([0, 1])
    images = [shutil.copy(plant.path(i, "data/state"), f"{net.files}/image{i}") for i in (0, 1)]
    for count in 4, 5:
        assert not plant.tell(0, "config", "apply", net.write("next.toml", plant.text(range(count))))[0]
        for i in set(range(count)) - set(net.nodes):
            plant.install(i, plant.text(range(2, 5) if i == 4 else range(5)))
            plant.start(i)
        assert plant.settle(count - 1)
    for i, image in enumerate(images):
        assert plant.settle(2) and not plant.tell(2, "node", "remove", f"n{i}")[0]
        plant.kill(i)
        plant.wipe(i)
        shutil.copy(image, plant.path(i, "data/state"))
    assert plant.settle(2)
    if not CONTROL:
        net.switch("bench")
        net.sh(None, "ip link set n0-eth0 master bench; ip link set n1-eth0 master bench")
    client = plant.connect("198.19.0.1", hold=9)
    if HOW in ("first", "together"):
        plant.kill(2, 3, 4)
    plant.start(0, 1)
    assert HOW != "first" or CONTROL or plant.settle(0, whole=False)
    plant.start(2, 3, 4)
    time.sleep(14)
    serving = [not plant.tell(i, "show", "cluster")[0] for i in (0, 2)]
    found = ["two clusters serve one address"] * all(serving)
    if HOW == "first":
        plant.kill(0, 1)
        assert plant.settle(2)
    elif HOW != "together" and client.ended:
        found.append(f"the client's session ended: {client.ended}")
    return found


main(check, 150)
