#!/usr/bin/env python3
"""One node's pause ends the sessions of live peers whose BFD was just coming up.

The ingress node is paused for 2 s while peers begin BFD. Their first packets, which say Down, wait in its socket. The ingress
address moves and BFD comes up. The node wakes and passes the old packets on, and the peers get the Cease "BFD is down".

Promises: B1, H12 and H16.
Cause: `Steering::handle_udp` in crates/node/src/ingress/bfd/mod.rs passes packets on without a lease, and `FromPeer` has no
tenure or age. So the owner takes a Down that later packets have overtaken.
HOW=bird has a real BIRD. CONTROL=1: BFD is up before the fault.
"""

import os
import signal
import time

from common import config
from restarts import CONTROL, UP, Bfd, Bird, connect, until
from speakers import cluster, number, run_lab, settle

HOW = os.environ.get("HOW", "pause")


def strike(lab, begin_bfd, is_up):
    node = next(number(it["name"]) for it in cluster(lab)["nodes"] if it["doors"])
    pid = int(lab.pids()[node])
    if CONTROL:
        begin_bfd()
        assert until(is_up, 10)
        time.sleep(1)
    os.kill(pid, signal.SIGSTOP)
    if not CONTROL:
        begin_bfd()
    time.sleep(2)
    assert until(is_up, 10)
    os.kill(pid, signal.SIGCONT)
    time.sleep(4)


def check(lab):
    assert settle(lab)
    if HOW == "bird":
        with Bird(lab, "198.19.5.1", "bfd on; connect delay time 1;", "disabled; multihop { interval 100 ms; multiplier 8; };") as bird:
            assert until(lambda: "Established" in bird.ask("show protocols"), 20)
            time.sleep(1)
            strike(lab, lambda: bird.ask("enable bfd1"), bird.has_bfd)
            return bird.log("BFD session down|Received")[:1]
    peers, sessions = [connect(f"198.19.0.{n}", restart=None) for n in range(1, 13)], []
    time.sleep(1)
    strike(lab, lambda: sessions.extend(Bfd(it.address, multiplier=8) for it in peers), lambda: all(it.state == UP for it in sessions))
    ended = [it.ended for it in peers if it.ended]
    return [f"{len(ended)} of {len(peers)} sessions ended: {set(ended)}"] * bool(ended)


run_lab(check, config("bfd.enabled = true"), seconds=90)
