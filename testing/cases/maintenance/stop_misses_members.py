#!/usr/bin/env python3
"""Under churn the journals' connection between n0 and n1 lags by LAG ms for half a second. Then n1 and n2 die, and `cluster stop --force`
is run on n0. It has a copy of every session, so it must reset them all, although it holds passes that were never sent. LAG=0 is the control."""

import os
import time

from common import STRATUS, wait_for
from speakers import both_versions, run_lab, say, settle, standard_load

HOLD = 30


def check(lab):
    assert settle(lab)
    load = standard_load(15, rate=600, prefixes=100, hold=HOLD)
    load.start()
    time.sleep(3)
    lab.fault("delay", os.environ.get("LAG", "300"), 0, "port=nodes", "with=1", "connection=2")
    time.sleep(0.5)
    lab.fault("kill", 1, 2)
    say(lab.on(0, STRATUS, "cluster", "stop", "--force").stdout)
    peers = load.listeners + load.sources
    wait_for(lambda: all(it.ended for it in peers), 2)
    left = sum(not it.ended for it in peers)
    return [f"{left} of {len(peers)} peers wait for their hold timers"] * bool(left)


run_lab(check, both_versions(hold=HOLD), seconds=90)
