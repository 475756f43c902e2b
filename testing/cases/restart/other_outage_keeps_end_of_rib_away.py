#!/usr/bin/env python3
"""Bug 1153 beside an unrelated outage. A client is cut off just as a source dies, and returns. It keeps the dead source's routes for
up to `deferral_time` (180 s), and not for 24 s, because two other routers had an outage of their own before. Of those, one is back
and defers its table, as RFC 4724 lets a restarting router do.

Promises: B3, and graceful-restart.md ("A source that has not reconnected ... is awaited for only 20 to 24 s").
Cause (read): `Deferral::review` (deciding/deferral/mod.rs) has one vote for the sources of all outages, and `Outages::release`
frees nobody before that vote is over.

CONTROL=1: that router ends its table.
"""

import time

from common import config
from restarts import CONTROL, connect, keys, until
from speakers import V4, run_lab, settle


def check(lab):
    def cut_off(*peers):
        for it in peers:
            for way in ("in", "out"):
                lab.fault("lose", 100, "all", "port=peers", f"way={way}", f"peer={it.address}/32")
        assert until(lambda: all(it.ended for it in peers), 20)
        time.sleep(3)
        lab.fault("heal")

    assert settle(lab)
    slow, neighbour, client = (connect(f"198.19.0.{n}") for n in (1, 2, 3))
    dead = connect("198.18.1.1", restart=None)
    slow.load(keys(1))
    dead.load(keys(100, 1))
    assert until(lambda: len(client.table) == 101, 20)
    time.sleep(2)
    cut_off(slow, neighbour)
    slow = connect(slow.address, r_bit=True)
    connect(neighbour.address).end_of_rib(V4)
    if CONTROL:
        slow.end_of_rib(V4)
    time.sleep(12)
    cut_off(dead, client)
    client = connect(client.address)
    client.end_of_rib(V4)
    has_come = until(lambda: client.ends_of_rib, 45)
    assert not client.ended and not slow.ended
    return ["45 s after its return the client has no End-of-RIB, and so keeps the dead source's routes"] * (not has_come)


run_lab(check, config("graceful_restart = true"), seconds=150)
