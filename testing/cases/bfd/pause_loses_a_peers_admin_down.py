#!/usr/bin/env python3
"""Peers that switch BFD off while the ingress node pauses for a second lose their BGP sessions.

Each says AdminDown for one detection time, as RFC 5880 section 6.8.16 asks, and then falls silent. The packets wait in the
paused node's socket. It wakes and passes them on in good time, but the owners discard them, and later send "BFD is down".

Promises: B1, H16, and bfd.md: a peer that signals AdminDown keeps its BGP session.
Cause: `FromPeer` in crates/node/src/ingress/bfd/mod.rs takes only Up from a node that is suspended or out of service.
OWN=1 judges the paused node's own sessions in place of the others'. CONTROL=1: no node pauses.
"""

import os
import signal
import time

from common import config
from operating import owner
from restarts import ADMIN_DOWN, CONTROL, UP, Bfd, connect, until
from speakers import cluster, number, run_lab, settle

PAUSE_S = float(os.environ.get("PAUSE_S", "1"))


def check(lab):
    assert settle(lab)
    peers = [connect(f"198.19.0.{n}", restart=None) for n in range(1, 13)]
    sessions = [Bfd(it.address, interval=0.05) for it in peers]
    assert until(lambda: all(it.state == UP for it in sessions), 10)
    time.sleep(3)
    node = next(number(it["name"]) for it in cluster(lab)["nodes"] if it["doors"])
    pid = int(lab.pids()[node])
    peers = [it for it in peers if (owner(lab, it.address) == node) == (os.environ.get("OWN") == "1")]
    assert not any(it.ended for it in peers)
    if not CONTROL:
        os.kill(pid, signal.SIGSTOP)
    for it in sessions:
        it.state = ADMIN_DOWN
    time.sleep(0.15)
    for it in sessions:
        it.answers = False
    time.sleep(PAUSE_S - 0.15)
    os.kill(pid, signal.SIGCONT)
    time.sleep(7)
    print(len(lab.log("switched it off")), "peers were seen to switch BFD off")
    ended = [it.ended for it in peers if it.ended]
    return [f"{len(ended)} of {len(peers)} sessions ended: {set(ended)}"] * bool(ended)


run_lab(check, config("bfd.receive_ms = 50"), seconds=90)
