#!/usr/bin/env python3
"""BFD with a real BIRD is up, and the operator applies `bfd.enabled = false`. Later the cluster's packets are lost for 7 s of a hold
time of 30 s. BIRD's BFD expires, and it closes the session and drops all routes.

HOW=crash: all nodes crash and start again after 1 s instead, as in bug 926. BIRD has `bfd graceful`, and drops the routes that it kept.

Promises: after BFD is disabled, its failure has no effect (H14); H7.
Cause (read): `Session::run_bfd` (sessions/session/liveness.rs) still keeps the peer's BFD up, and says AdminDown only once the BGP
session has ended. After a crash, `Gate::check` (ingress/bfd/gate.rs) drops the packets that would get that answer.

CONTROL=1: BFD is disabled from the start.
"""

import os
import time

from common import config
from restarts import CONTROL, Bird, change, connect, keys, until
from speakers import V4, run_lab, settle

CLIENT, ROUTES, CRASHES = "198.19.5.1", keys(100), os.environ.get("HOW") == "crash"


def check(lab):
    assert settle(lab)
    feed = connect("198.18.1.1", restart=None)
    feed.load(ROUTES)
    feed.end_of_rib(V4)
    session = f"bfd {'graceful' if CRASHES else 'on'}; connect delay time 1;"
    with Bird(lab, CLIENT, session, "multihop { interval 300 ms; multiplier 5; };") as bird:
        assert until(lambda: bird.count() == len(ROUTES) and (CONTROL or bird.has_bfd()), 20)
        time.sleep(1)
        if not CONTROL:
            change(lab, "enabled = true", "enabled = false")
        time.sleep(12)
        if CRASHES:
            lab.fault("crash", "all")
            time.sleep(1)
            lab.fault("restart", "all")
        else:
            lab.fault("lose", 100, "all", "port=peers", "way=out", f"peer={CLIENT}/32")
        has_lost = until(lambda: not bird.count(), 15 if CRASHES else 7)
        print(*bird.log("BFD|bfd1|closed|established")[-6:], sep="\n")
        return ["with BFD disabled, BIRD lost its session and all routes for a failure of BFD"] * has_lost


GROUP = f"graceful_restart = true\nlong_lived_stale_time = 14_400\nbfd.multiplier = {20 if CRASHES else 10}\n"
TEXT = config(GROUP + f"bfd.enabled = {'false' if CONTROL else 'true'}", rest=f'[[peer]]\naddress = "{CLIENT}"\ngroup = "clients"')
run_lab(check, TEXT.replace("hold_time = 9", "hold_time = 30"), seconds=90)
