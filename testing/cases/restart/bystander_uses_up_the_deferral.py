#!/usr/bin/env python3
"""A client and a source are cut off together for longer than `deferral_time`, which is 20 s here. The client keeps the routes
(four hours of LLGR), returns 3 s before the source, and gets End-of-RIB with none of them. All it takes is that an unrelated
peer without routes timed out at about the same time as they did, and came back at once.

Promise: H7, as for bug 928.

HOW=earlier: the bystander had an outage of its own before, with a source that stays dead. The client returns just before
that wait is over, and has only the rest of its time.
CONTROL=1: the bystander stays up.
"""

import os
import time

from common import config
from restarts import CONTROL, connect, keys, until
from speakers import V4, run_lab, settle

ROUTES, HOW = keys(1000), os.environ.get("HOW", "together")


def check(lab):
    assert settle(lab)
    feed, client = connect("198.18.1.1", restart=None), connect("198.19.0.1", long=14_400)
    bystander, dead = connect("198.19.0.2", restart=None), connect("198.18.1.2", restart=None)
    feed.load(ROUTES)
    dead.load(ROUTES[:1], length=3)
    assert until(lambda: len(client.table) == len(ROUTES), 20)
    time.sleep(2)
    bystander.speaks = CONTROL
    if HOW == "earlier":
        dead.speaks = False
        time.sleep(16)
    for it in (feed, client):
        for way in ("in", "out"):
            lab.fault("lose", 100, "all", "port=peers", f"way={way}", f"peer={it.address}/32")
    assert until(lambda: feed.ended and client.ended and (CONTROL or bystander.ended), 20)
    time.sleep(3)
    if not CONTROL:
        bystander = connect(bystander.address, restart=None)
    time.sleep(18 if HOW == "earlier" else 25)
    lab.fault("heal")
    client = connect(client.address, long=14_400)
    client.end_of_rib(V4)
    time.sleep(3)
    connect(feed.address, restart=None).load(ROUTES)
    assert until(lambda: client.ends_of_rib and len(client.table) == len(ROUTES), 30)
    return [f"End-of-RIB came with {client.at_end_of_rib} of {len(ROUTES)} routes"] * (client.at_end_of_rib < len(ROUTES))


TEXT = config("graceful_restart = true\nlong_lived_stale_time = 14_400")
run_lab(check, TEXT.replace("[router]", "[router]\ndeferral_time = 20"), seconds=150)
