#!/usr/bin/env python3
"""Two routers come up one after the other, and a client with graceful restart gets the route of each. Half a second later all nodes lose
power. No disk lists the second router, so after the restart Stratus does not wait for it. The client gets End-of-RIB without that
router's route, which makes it drop the route that it had kept, though the router returns seconds later.

Promises: H9, awaited are the peers that had routes in the last 10 s; H8.

Cause: stratus/src/threads/known_peers.rs looks every 100 ms and rests for a second after each save, and nothing waits for it. So a peer's
first routes are acknowledged and advertised up to 1.1 s, plus the time of a save, before any disk has its address.

AFTER_S sets the time until the loss of power. CONTROL=1 cuts the power 3 s later."""

import os
import time

import wiring
from common import wait_for
from disks import CONTROL, Plant
from speakers import V4, route

FIRST, SECOND = route(V4, "203.0.113.0/24"), route(V4, "203.0.114.0/24")


def check(net):
    plant = Plant(net)
    plant.head = plant.head.replace('role = "client"\n', 'role = "client"\ngraceful_restart = true\n')
    plant.found([0, 1, 2])

    def join(address, *routes):
        peer = plant.connect(address, 10, restart=120)
        peer.send(b"".join(peer.announcement([it]) for it in routes))
        peer.end_of_rib(V4)
        return peer

    client, first = join("198.19.0.1"), join("198.19.0.2", FIRST)
    assert wait_for(lambda: FIRST in client.table, 20)
    time.sleep(0.25)
    second = join("198.19.0.3", SECOND)
    assert wait_for(lambda: SECOND in client.table, 20)
    time.sleep(3.5 if CONTROL else float(os.environ.get("AFTER_S", "0.5")))
    plant.kill(0, 1, 2)
    for it in client, first, second:
        it.hang_up(True)
    plant.start(0, 1, 2)
    assert plant.settle(0)
    client, first = join("198.19.0.1"), join("198.19.0.2", FIRST)
    if wait_for(lambda: client.ends_of_rib, 8):
        return [f"the client got End-of-RIB with {len(client.table)} of the 2 routes that it had kept, before the second source had returned"]
    second = join("198.19.0.3", SECOND)
    assert wait_for(lambda: client.ends_of_rib, 20) and len(client.table) == 2
    return []


wiring.main(check)
