#!/usr/bin/env python3
"""A node that is cut off from the others goes on telling its former peers that BFD is Down, which ends their sessions.

Peers have BGP sessions and have yet to answer BFD. A node without an ingress address is cut off from the other nodes, and the
peers begin BFD. It comes up with the new owners. The old owner has heard none of that, and sends Down until its lease ends.

Promises: B1, G19, H12 and H16.
Cause: an owner sends BFD packets of any state under its lease (`Liveness::send` in
crates/node/src/sessions/session/liveness.rs), and its successor brings BFD up without waiting for that lease to end.
CONTROL=1: the peers begin BFD 3 s after the cut.
"""

import time

from common import config
from restarts import CONTROL, UP, Bfd, connect
from speakers import cluster, number, run_lab, settle


def check(lab):
    assert settle(lab)
    peers = [connect(f"198.19.0.{n}", restart=None) for n in range(1, 25) if not time.sleep(0.04)]
    time.sleep(6)
    lab.fault("partition", next(number(it["name"]) for it in cluster(lab)["nodes"] if not it["doors"]))
    time.sleep(3 * CONTROL)
    sessions = [Bfd(it.address, multiplier=8) for it in peers]
    time.sleep(5)
    ended = [(peer.ended, *bfd.downs[:1]) for peer, bfd in zip(peers, sessions) if peer.ended]
    assert ended or all(it.state == UP for it in sessions)
    return [f"{len(ended)} of {len(peers)} sessions ended: {set(ended)}"] * bool(ended)


run_lab(check, config("bfd.enabled = true"), seconds=90)
