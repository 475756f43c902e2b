#!/usr/bin/env python3
"""Bug 1156 after an outage. BFD with a real BIRD (`bfd on`) is up, and the operator applies `bfd.enabled = false`. Later BIRD is cut
off for 13 s. Its hold timer expires, and it keeps the routes. When the network returns, it drops them all for "BFD session down".

Promises: after BFD is disabled, its failure has no effect (H14); H7.
Cause (read): BIRD's BFD is still up, and `answer_left_up` (sessions/session/liveness.rs) sends AdminDown to a peer that "has no
connection to lose by that". It has kept routes to lose, and BIRD takes AdminDown for a failure.

CONTROL=1: BFD is disabled from the start.
"""

import time

from common import config
from restarts import CONTROL, Bird, change, connect, keys, until
from speakers import run_lab, settle

CLIENT, ROUTES = "198.19.5.1", keys(100)


def check(lab):
    assert settle(lab)
    feed = connect("198.18.1.1", restart=None)
    feed.load(ROUTES)
    with Bird(lab, CLIENT, "bfd on;", "multihop { interval 300 ms; multiplier 5; };") as bird:
        assert until(lambda: bird.count() == len(ROUTES) and (CONTROL or bird.has_bfd()), 20)
        time.sleep(1)
        if not CONTROL:
            change(lab, "enabled = true", "enabled = false")
        time.sleep(3)
        for way in ("in", "out"):
            lab.fault("lose", 100, "all", "port=peers", f"way={way}", f"peer={CLIENT}/32")
        time.sleep(13)
        kept = bird.count()
        lab.fault("heal")
        has_lost = until(lambda: not bird.count(), 15)
        print(*bird.log("BFD|bfd1|Hold|established")[-8:], sep="\n")
        assert not feed.ended
        return [f"with BFD disabled, BIRD kept {kept} routes through the outage, and had none after it"] * has_lost


GROUP = f"graceful_restart = true\nlong_lived_stale_time = 14_400\nbfd.enabled = {'false' if CONTROL else 'true'}"
run_lab(check, config(GROUP), seconds=90)
