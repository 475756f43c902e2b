#!/usr/bin/env python3
"""A feed that restarts gracefully and sends exactly the table that it had is closed for growth, and all its routes go.

One feed fills FULL percent of route memory, by default 72. It resets its connection, returns a second later, and sends the same table.
It gets Cease "out of resources" and a hold-down of 300 s. The same return without graceful restart passes.

Promises: G24 (it "may also reconnect and return to its former size, while 1/16 of route memory stays free"), H3.
Cause: each attribute set had one entry for the old epoch, which held its bytes, and one for the new (rib/src/pool.rs). So the same table
took a ninth more, for good, and `name_growing` (node/src/memory/payers/mod.rs) counted that as the feed's growth.

CONTROL=1: the feed has no graceful restart.
SCATTER=1: it sends the first prefix of every attribute set, and only then the others. So every set is in both epochs at once (bug 1660).
"""

import os
import struct
import time

from common import config
from connectors import connect
from shares import CONTROL, SMALL, keys, named, percents, rest, table
from speakers import V4, attribute, run_lab, say, settle

FULL, STEP = int(os.environ.get("FULL", "72")), 4000


def scattered(feed, count):
    """The same routes as `table` has, with each attribute set in two UPDATEs that are far apart."""

    def update(at, skipped, many):
        return feed.announcement(keys(at + skipped, many), attribute(0xC0, 32, struct.pack("!III", feed.asn, 0, at)), 0)

    return b"".join(update(at, *part) for part in ((0, 1), (1, 4)) for at in range(0, count, 5))


def check(lab):
    def dial():
        return connect("198.18.1.1", hold=90, restart=None if CONTROL else 120)

    assert settle(lab)
    feed, sent, whole = dial(), 0, b""
    while (lacking := min(FULL - max(percents(lab)), 16)) > 0:
        whole += (part := table(feed, sent, lacking * STEP))
        sent += lacking * STEP
        assert feed.send(part), feed.ended
        rest(lab)
    feed.end_of_rib(V4)
    if os.environ.get("SCATTER"):
        whole = scattered(feed, sent)
    time.sleep(5)
    say(rest(lab))
    assert not feed.ended
    feed.hang_up(True)
    time.sleep(1)
    feed = dial()
    feed.send(whole)
    feed.end_of_rib(V4)
    time.sleep(6)
    print(rest(lab), *lab.log("held down"), sep="\n")
    return [f"the feed was closed: {feed.ended}"] * bool(feed.ended)


run_lab(check, config(outside="graceful_restart = true", rest=SMALL + named(1)).replace("hold_time = 9", "hold_time = 90"), seconds=150)
