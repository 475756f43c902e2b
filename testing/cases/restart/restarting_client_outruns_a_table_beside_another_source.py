#!/usr/bin/env python3
"""A restarting client gets End-of-RIB before a source's table, although that source has graceful restart and has ended it.

A client and two sources are cut off together. The client returns with Restart State. One source adds a route every 2 s, so it
is still awaited. The other begins its table after 15 s, and sends the bulk and End-of-RIB after 23 s. The client gets End-of-RIB
with a part of that table, and so drops kept routes whose source has announced them.

Promises: H7, G15, and graceful-restart.md: a restarting peer waits while a source with graceful restart sends its table.
Cause: while any source is awaited, `Sources::excuse` (deciding/deferral/partial.rs) lets the peer go as soon as `will_end` is
false. That is when the End-of-RIB is parsed, and not when the routes before it have been decided.

CONTROL=1: the first source adds nothing after its return.
"""

import os
import time

from common import attribute, background, config
from restarts import CONTROL, connect, until
from speakers import V4, run_lab, settle

COUNT = int(os.environ.get("ROUTES", "200000"))
ROUTES = [(V4, b"\x18" + ((16 << 16) + n).to_bytes(3, "big")) for n in range(COUNT)]


def trickle(source):
    for n in range(1 if CONTROL else 30):
        source.load([(V4, bytes([24, 99, 0, n]))])
        time.sleep(2)


def check(lab):
    assert settle(lab)
    peers = feed, other, client = connect("198.19.0.3", restart=1), connect("198.19.0.2", restart=None), connect("198.19.0.1")
    table = [feed.announcement(ROUTES[at : at + 500], attribute(0x80, 4, at.to_bytes(4, "big"))) for at in range(0, COUNT, 500)]
    feed.send(b"".join(table))
    other.load([(V4, bytes([24, 99, 0, 0]))])
    for it in peers:
        it.end_of_rib(V4)
    assert until(lambda: len(client.table) > COUNT, 30)
    time.sleep(2)
    for it in peers:
        for way in ("in", "out"):
            lab.fault("lose", 100, "all", "port=peers", f"way={way}", f"peer={it.address}/32")
    assert until(lambda: all(it.ended for it in peers), 20)
    time.sleep(5)
    lab.fault("heal")
    client = connect(client.address, r_bit=True)
    background(trickle, connect(other.address, restart=None))
    time.sleep(15)
    feed = connect(feed.address, restart=1)
    for it in table[:8]:
        feed.send(it)
        time.sleep(1)
    assert not client.ends_of_rib
    feed.send(b"".join(table[8:]))
    feed.end_of_rib(V4)
    assert until(lambda: client.ends_of_rib and len(client.table) > COUNT, 40)
    had = sum(at <= client.end_of_rib_came and key[1][1] != 99 for at, key, _ in client.changes)
    late = client.changes[-1][0] - client.end_of_rib_came
    print(seen := f"End-of-RIB came with {had} of the source's {COUNT} routes, and the rest within {late:.1f} s")
    return [seen] * (had < COUNT)


run_lab(check, config("graceful_restart = true"), seconds=150)
