#!/usr/bin/env python3
"""BFD with a real BIRD is switched off, first in the cluster and then in BIRD. `show peer` goes on saying that it is up.
When the operator later switches it on in the cluster, the live peer is closed with "BFD is down".

Promises: H14 (changing BFD keys resets no session), H13 (a peer that never answers keeps BGP).

CONTROL=1: BIRD keeps its BFD throughout.
"""

import pathlib
import time

from common import config
from restarts import CONTROL, Bird, change, command, connect, keys, until
from speakers import V4, run_lab, settle

CLIENT, ROUTES = "198.19.5.1", keys(100)


def check(lab):
    assert settle(lab)
    feed = connect("198.18.1.1", restart=None)
    feed.load(ROUTES)
    feed.end_of_rib(V4)
    with Bird(lab, CLIENT, "bfd on; connect delay time 1;", "multihop { interval 300 ms; multiplier 5; };") as bird:
        assert until(lambda: bird.count() == len(ROUTES) and bird.has_bfd(), 20)
        time.sleep(2)
        change(lab, "enabled = true", "enabled = false")
        time.sleep(2)
        if not CONTROL:
            file = pathlib.Path(bird.name + ".conf")
            file.write_text(file.read_text().replace("bfd on;", ""))
            bird.ask("configure")
        time.sleep(10)
        print(*[it for it in command(lab, "show", "peer", CLIENT).splitlines() if "BFD" in it])
        assert bird.count() == len(ROUTES) and len(bird.log("session established")) == 1
        change(lab, "enabled = true", "enabled = true")
        has_lost = until(lambda: bird.log("session closed"), 7)
        print(*bird.log("Received|bfd1|closed|established")[-6:], *lab.log("BFD|session ended")[-3:], sep="\n")
        return [f"switching BFD on ended the session of a live peer, which now has {bird.count()} routes"] * has_lost


run_lab(check, config("bfd.enabled = true"), seconds=90)
