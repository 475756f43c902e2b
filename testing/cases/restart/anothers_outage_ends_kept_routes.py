#!/usr/bin/env python3
"""A client gets End-of-RIB while its source is still sending its table, because an unrelated outage is over.

Two routers lose power. Later a feed and a client are cut off together. One of the two routers, the client (with Restart State) and the
feed return, and the feed takes 40 s to send its table. After about 20 s the client gets End-of-RIB with half of it.

Promises: H7, G15.
Cause: since the fix of bug 1233, `Deferral::awaits_outages` (deciding/deferral/mod.rs) ends the shared restart once any outage is over.

R_BIT=0 passes: the client has no Restart State, and sends End-of-RIB. CONTROL=1: neither of the two routers returns.
"""

import os
import time

from common import config
from restarts import CONTROL, connect, keys, until
from speakers import V4, run_lab, settle

ROUTES = keys(1000)


def check(lab):
    assert settle(lab)
    feed, client = connect("198.19.0.9", restart=1), connect("198.19.0.1", long=14_400)
    feed.load(ROUTES), feed.end_of_rib(V4)
    dead, rebooted = connect("198.19.0.2", restart=None), connect("198.19.0.3")
    dead.load(keys(1, 5000))
    assert until(lambda: len(client.table) > len(ROUTES), 20)
    time.sleep(2)
    for pair in (dead, rebooted), (feed, client):
        for it in pair:
            for way in ("in", "out"):
                lab.fault("lose", 100, "all", "port=peers", f"way={way}", f"peer={it.address}/32")
        time.sleep(14)
        assert all(it.ended for it in pair)
    lab.fault("heal")
    if not CONTROL:
        connect(rebooted.address, r_bit=True).end_of_rib(V4)
    client = connect(client.address, long=14_400, r_bit=os.environ.get("R_BIT") != "0")
    if os.environ.get("R_BIT") == "0":
        client.end_of_rib(V4)
    feed = connect(feed.address, restart=1)
    for at in range(0, len(ROUTES), 10):
        feed.load(ROUTES[at : at + 10])
        time.sleep(0.4)
    feed.end_of_rib(V4)
    assert until(lambda: client.ends_of_rib and len(client.table) == len(ROUTES), 30)
    return [f"End-of-RIB came with {client.at_end_of_rib} of {len(ROUTES)} routes"] * (client.at_end_of_rib < len(ROUTES))


run_lab(check, config("graceful_restart = true\nlong_lived_stale_time = 14_400"), seconds=170)
