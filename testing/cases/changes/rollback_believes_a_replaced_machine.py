#!/usr/bin/env python3
"""n2 is moved to another machine. Its former machine becomes a test bench: a cluster of one, with other service addresses.
While the real n2 is off for a reboot, an earlier `peer disable` is rolled back. That gives n2 the former machine's address back.

Cause: `Api::listening` takes any process that accepts a connection at the earlier address for the node.
Promise C13: in a rollback, a node keeps its present address unless it listens on the earlier one.

CONTROL=1 leaves the bench off."""

from disks import *


def check(net):
    plant = Plant(net, machines=4)
    plant.found([0, 1, 2])
    assert not plant.tell(0, "peer", "disable", "198.19.0.9")[0]
    plant.kill(2, how=signal.SIGTERM)
    file = plant.install(3, plant.json(0, "config", "show")["text"].replace("10.1.0.12", "10.1.0.13"))
    assert not plant.tell(0, "config", "apply", file, "--if-version", 2)[0]

    def start_successor():
        place = ["--config", file, "--node", "n2", "--data-dir", plant.path(3, "data")]
        net.nodes[3] = net.spawn("n3", "n3", STRATUS, "run", *place, "--threads", "1")

    start_successor()
    assert plant.settle(0)
    plant.wipe(2)
    plant.id = None
    plant.install(2, plant.text([2]).replace('"198.18.0.1"', '"198.18.0.2"').replace('"2001:db8::1"', '"2001:db8::2"'))
    assert not plant.create(2)[0]
    if not CONTROL:
        plant.start(2)
    time.sleep(3)
    assert plant.settle(0)
    plant.kill(3, how=signal.SIGTERM)
    time.sleep(2)
    plant.tell(0, "show", "cluster")
    assert not plant.tell(0, "config", "rollback", 1)[0]
    found = ["the rollback gave n2 the address of its former machine"] * ("10.1.0.12" in plant.json(0, "config", "show")["text"])
    time.sleep(3)
    start_successor()
    is_whole = plant.settle(0, 10)
    plant.tell(0, "show", "cluster")
    status, text = plant.tell(3, "show", "cluster")
    return found + ["the cluster stays degraded"] * (not is_whole) + [f"the real n2 stays out: {text}"] * bool(status)


wiring.main(check)
