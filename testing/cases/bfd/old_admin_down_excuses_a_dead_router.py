#!/usr/bin/env python3
"""A former ingress node repeats an old AdminDown, so BFD does not give up a router that dies soon after.

Routers switch BFD off for half a second, during which the ingress node is drained. BFD comes up again, and then they die. Those
whose sessions have moved are said to have switched it off, and their routes stay for the hold time of 90 s.

Promises: H11, H15, B3.
Cause: `Shutdowns::note` (node/src/ingress/bfd/shutdowns.rs) forgets an AdminDown only if the same node passes a later packet on.
For 5 s, `repeat_admin_downs` sends it to each new owner, which `note_admin_down` believes although BFD has come up since.

CONTROL=1: the node is drained 6 s before they switch BFD off.
"""

import time

from common import config
from operating import cli
from restarts import ADMIN_DOWN, CONTROL, DOWN, UP, Bfd, connect, keys, until
from speakers import cluster, run_lab, settle


def check(lab):
    def ingress():
        return next(it["name"] for it in cluster(lab)["nodes"] if it["doors"])

    def drain():
        assert cli(lab, "node", "drain", node).returncode == 0
        assert until(lambda: ingress() != node, 2)
        time.sleep(0.2)

    assert settle(lab)
    *peers, client = [connect(f"198.19.0.{n}", restart=None, hold=90) for n in range(1, 14)]
    for n, it in enumerate(peers):
        it.load(keys(1, n))
    sessions = [Bfd(it.address) for it in peers]
    assert until(lambda: all(it.state == UP for it in sessions) and len(client.table) == len(peers), 10)
    time.sleep(3)
    node = ingress()
    if CONTROL:
        drain()
        time.sleep(6)
    for it in sessions:
        it.state = ADMIN_DOWN
    time.sleep(0.3)
    if not CONTROL:
        drain()
    for it in sessions:
        it.state = DOWN
    assert until(lambda: all(it.state == UP for it in sessions), 4)
    time.sleep(1)
    for it in sessions:
        it.answers = False
    for it in peers:
        it.speaks = False
    until(lambda: not client.table, 31)
    print(*lab.log("BFD is (up|down:)")[-24:], sep="\n")
    return [f"the routes of {len(client.table)} of {len(peers)} dead routers are still there after 30 s"] * bool(client.table)


run_lab(check, config("bfd.enabled = true").replace("hold_time = 9", "hold_time = 90"), seconds=90)
