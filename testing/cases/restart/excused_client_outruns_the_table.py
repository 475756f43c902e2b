#!/usr/bin/env python3
"""Bug 1348's fix lets End-of-RIB go before the source's table has been decided.

Two clients and a source with graceful restart, whose Restart Time runs out, are cut off together. One client returns. 21 s later the
other does, as a restarting router, and then the source, which sends its table and End-of-RIB. The second client gets End-of-RIB
before that table.

Promises: H7, G15.
Cause (read): `Sources::excuse` (deciding/deferral/partial.rs) takes the stage `AwaitingRestartingPeers` for a vote on this table,
although that vote came before the source was back. So the peer is let go as soon as the source's End-of-RIB is parsed.

CONTROL=1: the second client returns after 5 s, before that vote.
"""

import os
import time

from common import attribute, config
from restarts import CONTROL, connect, until
from speakers import V4, run_lab, settle

COUNT = int(os.environ.get("ROUTES", "200000"))
ROUTES = [(V4, b"\x18" + ((16 << 16) + n).to_bytes(3, "big")) for n in range(COUNT)]


def check(lab):
    assert settle(lab)
    peers = feed, first, second = connect("198.19.0.3", restart=1), connect("198.19.0.1"), connect("198.19.0.2")
    table = b"".join(feed.announcement(ROUTES[at : at + 500], attribute(0x80, 4, at.to_bytes(4, "big"))) for at in range(0, COUNT, 500))
    feed.send(table)
    for it in peers:
        it.end_of_rib(V4)
    assert until(lambda: len(second.table) == len(first.table) == COUNT, 30)
    time.sleep(2)
    for it in peers:
        for way in ("in", "out"):
            lab.fault("lose", 100, "all", "port=peers", f"way={way}", f"peer={it.address}/32")
    assert until(lambda: all(it.ended for it in peers), 20)
    time.sleep(5)
    lab.fault("heal")
    connect(first.address).end_of_rib(V4)
    time.sleep(5 if CONTROL else 21)
    second = connect(second.address, r_bit=True)
    since = time.monotonic()
    time.sleep(1)
    feed = connect(feed.address, restart=1)
    feed.send(table)
    feed.end_of_rib(V4)
    assert until(lambda: second.ends_of_rib and len(second.table) == COUNT, 40)
    waited, had = second.end_of_rib_came - since, second.at_end_of_rib
    print(seen := f"End-of-RIB came {waited:.1f} s after its return, and 1 s after that the source's, with {had} of {COUNT} routes")
    return [seen] * (had < COUNT)


run_lab(check, config("graceful_restart = true"), seconds=150)
