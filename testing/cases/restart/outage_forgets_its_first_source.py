#!/usr/bin/env python3
"""A source that timed out long before a client of the same outage is forgotten, and the client drops its routes.

`deferral_time` is 20 s. A source without graceful restart (hold time 9 s) and a client (45 s, four hours of LLGR) are cut off
at the same moment. The client returns 3 s before the source, and gets End-of-RIB with none of the 1,000 routes that it kept.

Promises: H7, and graceful-restart.md: after an "outage in which a client and a source fell silent together", End-of-RIB waits.
Cause: `Outages::tick` in crates/node/src/deciding/deferral/outages.rs drops an outage after `kept_for` (zero for this source)
plus `deferral_time`, although a peer with a longer hold time has yet to join it.
CONTROL=1: `deferral_time` is 60 s.
"""

import time

from common import config
from restarts import CONTROL, connect, keys, until
from speakers import V4, run_lab, settle

ROUTES, HOLD_S = keys(1000), 45


def check(lab):
    assert settle(lab)
    feed, client = connect("198.18.1.1", restart=None), connect("198.19.0.1", hold=HOLD_S, long=14_400)
    feed.load(ROUTES)
    assert until(lambda: len(client.table) == len(ROUTES), 20)
    time.sleep(2)
    for it in (feed, client):
        for way in ("in", "out"):
            lab.fault("lose", 100, "all", "port=peers", f"way={way}", f"peer={it.address}/32")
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
run_lab(check, TEXT.replace("[router]", f"[router]\ndeferral_time = {60 if CONTROL else 20}"), seconds=170)
