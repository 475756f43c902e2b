#!/usr/bin/env python3
"""In `routed` mode the peers' link has an MTU of 1,200, and no ICMP says so. The nodes crash and restart in turn, every 3 s if the
cluster is `settled` again. As that begins, a peer sends its first long UPDATE. ROUNDS=0 kills one node instead.

P8 promises that the peer is told to send smaller segments within 3 s, and P1 that its session stays. But it is told nothing for
as long as nodes come and go. Its KEEPALIVEs wait behind the UPDATE, and Stratus ends the session with "hold timer expired".
Cause: after a node has left service, `Announcer::poll_nudge` (crates/node/src/ingress/anycast/mod.rs) nudges all connections
every 0.2 s for 4 s. `Connection::nudge` (crates/tcp/src/connection/mod.rs) clears `black_hole`, whose first claim takes 0.6 s.
CONTROL=1 crashes no node. WHO=0 crashes only that one. MTU=1500 leaves the other half of the trigger out."""

import os
import time

from asking import CONTROL
from common import attribute, background, config, wait_for
from speakers import V4, Speaker, route, run_lab, say, settle

ROUNDS, MTU = int(os.environ.get("ROUNDS", "4")), int(os.environ.get("MTU", "1200"))


def check(lab):
    assert settle(lab)
    lab.fault("mtu", MTU, "port=router")
    source, client, key = Speaker("198.19.0.1", [V4]), Speaker("198.19.0.2", [V4]), route(V4, "16.0.0.0/8")
    others = [Speaker(f"198.19.1.{n}", [V4]) for n in range(1, 21)]
    time.sleep(6)
    assert not any(it.ended for it in others)

    def strike():
        for node in [int(it) for it in os.environ.get("WHO", "012")] * ROUNDS:
            due = time.monotonic() + 3
            lab.fault("crash", node)
            time.sleep(0.5)
            lab.fault("restart", node)
            assert settle(lab)
            say(f"n{node} is back")
            time.sleep(max(0, due - time.monotonic()))
        if not ROUNDS:
            lab.fault("kill", 0)

    if not CONTROL:
        background(strike)
    time.sleep(0.2)
    began = time.monotonic()
    source.send(source.announcement([key], attribute(0xC0, 8, b"".join(n.to_bytes(4, "big") for n in range(1 << 16, 500 + (1 << 16))))))
    wait_for(lambda: source.ended or source.acknowledged(), 60)
    took = time.monotonic() - began
    say(f"after {took:.1f} s the UPDATE is acknowledged, or the session has ended: {source.ended}")
    if source.ended:
        return [f"the peer's session ended after {took:.1f} s with {source.ended}"]
    assert wait_for(lambda: key in client.table, 30)
    return [f"the peer was told to send smaller segments only after {took:.1f} s"] * (took > 3)


run_lab(check, config(), 3, ["--racks", 3], seconds=120)
