#!/usr/bin/env python3
"""A client that gives its connection up early in an outage gets End-of-RIB without the routes that it kept.

All settings are the defaults. A source (hold time 9 s) and a client (90 s) are cut off together for 15 s. The client drops its
connection, as a router does that loses its link or its route to the reflector, and keeps the routes. Its reset is lost.
It returns 3 s before the source, with Restart State clear, and gets End-of-RIB with 0 of 1,000 routes.

Promises: H7, and graceful-restart.md: after an "outage in which a client and a source fell silent together and lost their
sessions", End-of-RIB waits. Only a peer "that Stratus still heard" is excepted.
Cause: `long_silence` in crates/node/src/sessions/session/timers.rs counts no silence under two thirds of the peer's own hold
time, even if it has acknowledged nothing since the source's routes were withdrawn and then replaces its connection.
CONTROL=1: the client's hold time is 9 s too.
"""

import time

from common import config
from restarts import CONTROL, connect, keys, until
from speakers import V4, run_lab, settle

ROUTES, HOLD_S = keys(1000), 9 if CONTROL else 90


def check(lab):
    assert settle(lab)
    feed, client = connect("198.18.1.1", restart=None), connect("198.19.0.1", hold=HOLD_S, long=14_400)
    feed.load(ROUTES)
    assert until(lambda: len(client.table) == len(ROUTES), 20)
    time.sleep(2)
    for it in (feed, client):
        for way in ("in", "out"):
            lab.fault("lose", 100, "all", "port=peers", f"way={way}", f"peer={it.address}/32")
    time.sleep(3)
    client.hang_up(True)
    assert until(lambda: feed.ended and client.ended, 60)
    time.sleep(6)
    lab.fault("heal")
    client = connect(client.address, hold=HOLD_S, long=14_400)
    client.end_of_rib(V4)
    time.sleep(3)
    connect(feed.address, restart=None).load(ROUTES)
    assert until(lambda: client.ends_of_rib and len(client.table) == len(ROUTES), 30)
    return [f"End-of-RIB came with {client.at_end_of_rib} of {len(ROUTES)} routes"] * (client.at_end_of_rib < len(ROUTES))


TEXT = config("graceful_restart = true\nlong_lived_stale_time = 14_400").replace("hold_time = 9\n", "")
run_lab(check, TEXT, seconds=170)
