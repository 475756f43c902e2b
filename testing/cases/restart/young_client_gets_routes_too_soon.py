#!/usr/bin/env python3
"""After a loss of power, a client that sets Restart State although it has kept routes, as a young FRR does, has them replaced.

A backup returns at once, and the best source 2 s later. The client must be sent only the best path.

Promise: H7. CONTROL=1: it does not set that bit.
"""

import time

from common import config, run
from connectors import CONTROL, announce, connect, next_hop, until
from speakers import V4, route, settle

KEY, BEST, BACKUP = route(V4, "20.0.0.0/24"), "198.19.0.1", "198.19.0.2"


def source(address, preference):
    peer = connect(address, restart=120)
    announce(peer, [KEY], address, preference)
    peer.end_of_rib(V4)


def check(lab):
    source(BEST, 100), source(BACKUP, 10)
    client = connect("198.19.1.1", restart=120)
    assert until(lambda: next_hop(client, KEY) == BEST, 20)
    time.sleep(2)
    lab.fault("crash", "all")
    assert until(lambda: client.ended, 15)
    lab.fault("restart", "all")
    assert settle(lab)
    client = connect("198.19.1.1", restart=120, restarted=not CONTROL)
    client.end_of_rib(V4)
    source(BACKUP, 10)
    is_early = until(lambda: client.table, 2)
    source(BEST, 100)
    assert until(lambda: client.ends_of_rib and next_hop(client, KEY) == BEST, 20)
    return ["the client's kept path was replaced by the backup"] * bool(is_early)


run(check, config(clients="graceful_restart = true"))
