#!/usr/bin/env python3
"""The nodes' switch ports also carry a tagged VLAN, in which another host (of another VRF, or a bench) has the same service address and
announces it. The running cluster ignores those frames, and serves. After a loss of power it never forms again: "waits, as MAC serves ADDRESS".

Promises: the cluster forms again by itself after a loss of power; D6.
Cause: the socket of `Segment::open` (stratus/src/doctor) gets frames of all VLANs with their tags removed, and its filter, unlike the
workers', does not drop them. A fix of bug 348, since undone, had every starting node listen on it.
HOW=first: the host is there before the cluster's first start, which still listens.
CONTROL=1: that host announces another address."""

from disks import *


def announce():
    with open("/run/netns/q") as there:
        LIBC.setns(there.fileno(), 0)
    port, mac = socket.socket(socket.AF_PACKET, socket.SOCK_RAW), bytes.fromhex("020000000077")
    port.bind(("eth0", 0))
    address = socket.inet_aton("198.18.0.77" if CONTROL else SERVICE)
    while True:
        port.send(b"\xff" * 6 + mac + struct.pack("!HHHHHBBH", 0x8100, 200, 0x806, 1, 0x800, 6, 4, 1) + mac + address + bytes(6) + address)
        time.sleep(0.25)


def check(net):
    plant = Plant(net)
    if os.environ.get("HOW") == "first":
        plant.prepare([0, 1, 2])
        background(announce)
        plant.start(0, 1, 2)
        return [] if plant.settle(0, 20) else [f"no cluster forms: {plant.do(0, 'show', 'cluster')[1]}"]
    plant.found([0, 1, 2])
    background(announce)
    peers = [plant.connect(it, hold=3) for it in ("198.19.0.1", NEAR[0])]
    time.sleep(5)
    assert all(it and not it.ended for it in peers), "the other VLAN disturbs a running cluster"
    plant.kill(0, 1, 2)
    plant.start(0, 1, 2)
    return [] if plant.settle(0, 25) else [f"no cluster 25 s after the power is back: {plant.do(0, 'show', 'cluster')[1]}"]


main(check)
