#!/usr/bin/env python3
"""narrow_joiner_keeps_promises.py [MBIT_S]: a node returns behind a narrow link, while routes change faster than that can carry their passes.

No session with a hold time of 3 s may end (I12). Once the routes rest, all tables must be right in 30 s, with the link still narrow (P3).
A node that was only paused does the same. After each, another node dies. Its number names no bug.
MOST_PAUSE=S also fails if a client hears nothing for longer (bug 2620)."""

import os
import sys
import time

from common import Lab
from speakers import both_versions, cluster, run_lab, say, settle, standard_load

MBIT_S, NODES = sys.argv[1] if sys.argv[1:] else 3, int(os.environ.get("NODES", "3"))


def check(lab: Lab) -> list[str]:
    assert settle(lab)
    load, found = standard_load(6, rate=400, padding=600, hold=3), []

    def judge(what: str) -> None:
        found.extend(f"{what}: {it}" for it in load.verdict())
        if load.longest_pause > float(os.environ.get("MOST_PAUSE", "inf")):
            found.append(f"{what}: a client heard nothing for {load.longest_pause:.1f} s")
        say(f"{what}: longest pause {load.longest_pause:.1f} s; settled: {(cluster(lab) or {}).get('settled')}", found)

    for node, begin, end in (1, "kill", "restart"), (2, "pause", "resume"):
        lab.fault(begin, node)
        time.sleep(1)
        lab.fault("throttle", MBIT_S, node, "port=nodes")
        load.start()
        lab.fault(end, node)
        time.sleep(15)
        judge(end)
        assert settle(lab), "the copies are never made"
        load.start()
        time.sleep(2)
        lab.fault("kill", 0)
        time.sleep(3)
        judge("the next death")
        lab.fault("heal")
        lab.fault("restart", 0)
        assert settle(lab)
    return found + lab.log("panic")[:3]


run_lab(check, both_versions(hold=3), NODES, seconds=220)
