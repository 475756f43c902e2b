#!/usr/bin/env python3
"""`config apply` says "No route changes", and a client is sent 20 more paths.

A peer has two paths with the same attributes to each prefix, and `add_path.send` goes from 1 to 2.

Promise: C9. It is row 1.21 of the admitted faults.
Cause: the preview (rib/src/inspect/preview/) compares the attributes that a peer holds as a set (inferred).
CONTROL=1: the two paths differ in a community."""

from disks import *


def check(net):
    plant = Plant(net)
    plant.head = plant.head.replace('role = "client"', 'role = "client"\nadd_path = { receive = true, send = 1 }')
    plant.found([0, 1, 2])
    source, client = plant.connect("198.19.0.1", add_path=2), plant.connect("198.19.0.2", add_path=1)
    keys, held = [route(V4, f"20.{n}.0.0/16") for n in range(20)], lambda: sum(map(len, list(client.table.values())))
    source.send(source.announcement(keys, path_id=1) + source.announcement(keys, attribute(0xC0, 8, b"\0\1\0\1") * CONTROL, path_id=2))
    assert wait_for(lambda: held() == 20, 10)
    status, told = plant.tell(0, "config", "apply", net.write("next.toml", plant.text(plant.machines).replace("send = 1", "send = 2")))
    assert not status and wait_for(lambda: held() == 40, 10)
    return ['"No route changes", and the client went from 20 paths to 40'] * ("No route changes" in told)


main(check)
