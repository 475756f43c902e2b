#!/usr/bin/env python3
"""Bug 1157 for the second client to return. Two clients and a source are cut off together. One client returns, and 21 s later the
other, which sets Restart State as a young FRR does. It is sent End-of-RIB at once, with no route. The source is back 2 s after it.

Promises: H7, and graceful-restart.md, by which End-of-RIB waits 20 to 24 s, "counted from each one's return".
Cause (read): `Withholding::of` (sessions/partition/withholding.rs) releases every peer with Restart State in the stage
`AwaitingRestartingPeers`. That stage is one for all, and begins by `Outages::longest_wait`, the first client's time.

AFTER_S=19: it returns before that stage, and waits only for the rest of the first client's time.
DEFERS=1: it sends no End-of-RIB, like a router that really restarts.
CONTROL=1: it does not set Restart State.
"""

import os
import time

from common import config
from restarts import CONTROL, connect, keys, until
from speakers import V4, run_lab, settle

ROUTES = keys(100)


def check(lab):
    assert settle(lab)
    peers = feed, first, second = connect("198.18.1.1", restart=None), connect("198.19.0.1"), connect("198.19.0.2")
    feed.load(ROUTES)
    assert until(lambda: len(second.table) == len(ROUTES), 20)
    time.sleep(2)
    for it in peers:
        for way in ("in", "out"):
            lab.fault("lose", 100, "all", "port=peers", f"way={way}", f"peer={it.address}/32")
    assert until(lambda: all(it.ended for it in peers), 20)
    time.sleep(3)
    lab.fault("heal")
    connect(first.address).end_of_rib(V4)
    time.sleep(float(os.environ.get("AFTER_S", "21")))
    second = connect(second.address, r_bit=not CONTROL)
    since = time.monotonic()
    if not os.environ.get("DEFERS"):
        second.end_of_rib(V4)
    time.sleep(2)
    connect(feed.address, restart=None).load(ROUTES)
    assert until(lambda: second.ends_of_rib and len(second.table) == len(ROUTES), 30)
    waited, had = second.end_of_rib_came - since, second.at_end_of_rib
    return [f"End-of-RIB came {waited:.1f} s after its return, with {had} of {len(ROUTES)} routes"] * (had < len(ROUTES))


run_lab(check, config("graceful_restart = true"), seconds=150)
