#!/usr/bin/env python3
"""A client's End-of-RIB waits for a dead router of another, earlier outage, so it keeps a withdrawn route for minutes.

Two routers lose power. One reboots, and the other, which had one route, stays dead. A client hears that route's withdrawal.
15 s later that client and a feed are cut off together. Both return, and the feed sends its table, less one route.
45 s later the client still has no End-of-RIB, and so keeps that route. By the code it waits out `deferral_time`, 180 s.

Promises: B3, and graceful-restart.md: after an outage "only those peers' End-of-RIB waits". Unlike in bug 1153, all peers
that fell silent with this client are back.
Cause: all outages share one partial restart, and `Outages::release` runs only when that ends (`Deferral::tick` in
crates/node/src/deciding/deferral/mod.rs), even for an outage whose own sources are whole.
CONTROL=1: neither of the two routers returns, so nothing waits for the dead one.
"""

import time

from common import config
from restarts import CONTROL, connect, keys, until
from speakers import V4, run_lab, settle

ROUTES, HOLD_S = keys(1000), 9


def check(lab):
    assert settle(lab)
    feed, client = connect("198.18.1.1", restart=None), connect("198.19.0.1", hold=HOLD_S, long=14_400)
    feed.load(ROUTES)
    assert until(lambda: len(client.table) == len(ROUTES), 20)
    time.sleep(2)
    dead, rebooted = connect("198.19.0.2", restart=None), connect("198.19.0.3")
    dead.load(keys(1, 5000))
    assert until(lambda: len(client.table) > len(ROUTES), 10)
    time.sleep(2)
    dead.speaks = rebooted.speaks = False
    assert until(lambda: dead.ended and rebooted.ended and len(client.table) == len(ROUTES), 20)
    if not CONTROL:
        connect(rebooted.address, r_bit=True).end_of_rib(V4)
    time.sleep(15)
    for it in (feed, client):
        for way in ("in", "out"):
            lab.fault("lose", 100, "all", "port=peers", f"way={way}", f"peer={it.address}/32")
    assert until(lambda: feed.ended and client.ended, 60)
    time.sleep(6)
    lab.fault("heal")
    client = connect(client.address, hold=HOLD_S, long=14_400)
    client.end_of_rib(V4)
    time.sleep(3)
    connect(feed.address, restart=None).load(ROUTES[1:])
    assert until(lambda: len(client.table) == len(ROUTES) - 1, 20)
    return ["no End-of-RIB 45 s after the feed has sent its table again"] * (not until(lambda: client.ends_of_rib, 45))


TEXT = config("graceful_restart = true\nlong_lived_stale_time = 14_400").replace("hold_time = 9\n", "")
run_lab(check, TEXT, seconds=170)
