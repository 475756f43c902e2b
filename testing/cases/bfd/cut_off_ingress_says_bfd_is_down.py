#!/usr/bin/env python3
"""Bug 1235, what is left. The ingress node is cut off for 3 s while peers begin BFD, and some of their sessions end.

Promises: B1, G19, H12 and H16.
Cause (inferred): the old owner answers Init before its address moves, and the successor resumes on the peer's Up.
The old owner's Init then expires (`run_bfd` in crates/node/src/sessions/session/liveness.rs), and it sends Down.
SLOW=1: peers name an interval of 1 s until they are up, as RFC 5880 asks, and it passes. CONTROL=1: no cut.
"""

import os
import time

from common import background, config
from restarts import CONTROL, UP, Bfd, connect
from speakers import cluster, number, run_lab, settle


class Starting(Bfd):
    def send(self, flags):
        self.interval = 1 if os.environ.get("SLOW") and self.state != UP else 0.1
        super().send(flags)


def check(lab):
    assert settle(lab)
    peers, sessions = [connect(f"198.19.0.{n}", restart=None) for n in range(1, 49)], []
    time.sleep(5.5)
    node = next(number(it["name"]) for it in cluster(lab)["nodes"] if it["doors"])
    background(lambda: sessions.extend(Starting(it.address, multiplier=8) for it in peers if not time.sleep(0.015)))
    if not CONTROL:
        lab.fault("partition", node)
    time.sleep(3)
    lab.fault("heal")
    time.sleep(3)
    print(*lab.log("out of service|BFD is down:")[:5], sep="\n")
    ended = [(peer.ended, *bfd.downs[:1]) for peer, bfd in zip(peers, sessions) if peer.ended]
    return [f"{len(ended)} of {len(peers)} sessions ended: {set(ended)}"] * bool(ended)


run_lab(check, config("bfd.enabled = true"), seconds=60)
