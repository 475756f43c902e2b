#!/usr/bin/env python3
"""A peer that restarts gracefully is closed again with "BFD is down", and its kept routes are withdrawn.

Its BFD (1 s, three times) has the C bit. It restarts, is back after a second, and begins a new BFD session: Down, with a new
discriminator. The new BGP session has inherited the old BFD session in state Up, so it does not believe those packets, and expires.
Release 0.2.0 keeps the session and the routes.

Promises: H1, H3 and H16 (BFD ends a live peer's session in just two faults).

FAILOVER=1: the session's node crashes as soon as the peer is back. The successor must not close it either.
CONTROL=1: the peer's BFD session goes on.
"""

import os
import time

from common import config, run
from restarts import CONTROL, DOWN, UP, Bfd, connect, keys, until
from speakers import V4, settle

SOURCE, ROUTES = "198.19.0.1", keys(100)
FAILOVER = os.environ.get("FAILOVER")


def check(lab):
    def come(**bits):
        peer = connect(SOURCE, hold=90, restart=120, **bits)
        peer.load(ROUTES)
        peer.end_of_rib(V4)
        return peer

    assert settle(lab)
    client, source, bfd = connect("198.19.0.2", hold=90, restart=None), come(), Bfd(SOURCE, interval=1, c_bit=True)
    assert until(lambda: bfd.state == UP and len(client.table) == len(ROUTES), 20)
    owner = lab.ask("show", "peer", SOURCE)["owner"][1:]
    time.sleep(2)
    bfd.answers = CONTROL
    source.hang_up(True)
    time.sleep(1)
    source = come(r_bit=True)
    if FAILOVER:
        time.sleep(0.1)
        lab.fault("crash", owner)
    if not CONTROL:
        bfd.ours, bfd.theirs, bfd.state, bfd.answers = bfd.ours ^ 0x5500, 0, DOWN, True
    time.sleep(20 if FAILOVER else 6)
    assert not client.ended
    lost = sum(not value for _, _, value in client.changes)
    return [f"the new session ended ({source.ended}), and {lost} routes were withdrawn"] * bool(source.ended or lost)


run(check, config(clients="graceful_restart = true\nbfd.enabled = true").replace("hold_time = 9\n", ""))
