#!/usr/bin/env python3
"""A peer's first route waits until most disks name the peer. Whatever the disks and nodes do, that wait must be short, and must cost no
session with a hold time of 3 s. Nor may a client see a gap when another peer withdraws once that route has been acknowledged (I8).

Promises: P1, P2, and docs/graceful-restart.md: "about 0.1 s, and 1 s at most". A failover begins the wait again.
"""

import fcntl
import struct
import termios
import time

import wiring
from common import wait_for
from disks import Plant
from speakers import V4, route, say


def is_acknowledged(peer):
    return struct.unpack("i", fcntl.ioctl(peer.socket, termios.TIOCOUTQ, bytes(4)))[0] == 0


def check(net):
    plant = Plant(net)
    plant.head = plant.head.replace('role = "client"\n', 'role = "client"\ngraceful_restart = true\n')
    plant.found([0, 1, 2])
    faults, numbers = [], iter(range(10, 250))
    client = plant.connect("198.19.0.1", hold=3, seen=lambda _, key, __, found: found or faults.append(f"the client lost {key}"))
    old = plant.connect("198.19.0.2", hold=3)
    sessions = [client, old]

    def replace_source(state, longest_s, meanwhile=lambda: None):
        """Eight new peers each take a prefix over, so that every node owns some."""
        keys = {plant.connect(f"198.19.0.{n}", hold=3): route(V4, f"20.0.{n}.0/24") for _, n in zip(range(8), numbers)}
        sessions.extend(keys)
        old.send(old.announcement(list(keys.values())))
        assert wait_for(lambda: all(it in client.table for it in keys.values()), 5)
        began = time.monotonic()
        for peer, key in keys.items():
            peer.send(peer.announcement([key]))
        meanwhile()
        while keys and time.monotonic() < began + 10:
            for peer in list(filter(is_acknowledged, keys)):
                old.send(old.withdrawal([keys.pop(peer)]))
            time.sleep(0.001)
        waited_s = time.monotonic() - began
        say(f"{state}: the last first route was acknowledged after {waited_s:.2f} s")
        faults.extend([f"{state}, a first route waited {waited_s:.1f} s"] * (waited_s > longest_s))
        time.sleep(1.5)

    def restart(node):
        plant.start(node)
        assert plant.settle(0)

    replace_source("with sound disks", 0.9)
    plant.fill(1)
    replace_source("with one full disk", 0.9)
    plant.fill(2)
    replace_source("with two full disks", 1.5)
    replace_source("with two full disks and a death", 3, lambda: time.sleep(0.5) or plant.kill(2))
    plant.free(1, 2)
    time.sleep(1.5)
    replace_source("with a dead node", 0.9)
    restart(2)
    replace_source("with a death at once", 2, lambda: plant.kill(1))
    return faults + [f"{it.address} lost its session: {it.ended}" for it in sessions if it.ended]


wiring.main(check)
