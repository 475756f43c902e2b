#!/usr/bin/env python3
"""A slow client is sent withdrawals of routes that have long been back, and lacks them for over 30 s.

A client with a whole table stops reading while all routes change. They are withdrawn, and return half a second later, each
from another origin AS. Four seconds after that, the client reads again, at 60 KB/s.

Promises: G14 (a slow client "receives the newest state when it reads again"); B8.

The routes are labelled (6PE). With FORM=unicast they are plain IPv6.
With RESTARTS=1 each of five nodes in turn is killed and restarted while they are gone.
With OTHERS=1 4.5 million IPv4 routes, which the client does not take, come and go meanwhile.
CONTROL=1: they return from the same origin AS."""

import os
import struct
import time

from common import attribute, wait_for
from families import CONTROL, LU6, V4, V6, Router, offer, stack
from shares import rest
from speakers import both_versions, run_lab, say, settle

ROUTES, RESTARTS, OTHERS = 4000, os.environ.get("RESTARTS") == "1", os.environ.get("OTHERS") == "1"
FAMILY, HEAD = (V6, b"\x30") if os.environ.get("FORM") == "unicast" else (LU6, b"\x48" + stack(2))


def prefix(n):
    return HEAD + struct.pack("!IH", 0x24000000 + n, 0)


def table(feed, med, origin):
    more = attribute(0x80, 4, struct.pack("!I", med)) + attribute(0xC0, 200, bytes(840))
    return b"".join(feed.reach(FAMILY, prefix(n), more, path=[origin + n]) for n in range(ROUTES))


def other_routes_come_and_go(lab):
    other = Router("198.19.0.3", [V4], hold=90)
    for first in range(16 << 16, (16 << 16) + 4_500_000, 250_000):
        runs = [b"".join(b"\x18" + (at + n).to_bytes(3, "big") for n in range(500)) for at in range(first, first + 250_000, 500)]
        for write in (other.reach, other.unreach):
            other.send(b"".join(write(V4, it) for it in runs))
            assert wait_for(other.acknowledged, 30), "the other routes were not taken"
            say(rest(lab))


def check(lab):
    feed, client = Router("198.19.0.1", [FAMILY], hold=90), Router("198.19.0.2", [FAMILY], hold=90, buffer=32768)
    feed.send(table(feed, 0, 1000))
    assert wait_for(lambda: len(client.rib) == ROUTES, 30), "no table"
    client.reads = False
    feed.send(table(feed, 1, 1000))
    assert wait_for(feed.acknowledged, 30), "the changes were not taken"
    time.sleep(2)
    feed.send(b"".join(feed.unreach(FAMILY, prefix(n)) for n in range(ROUTES)))
    time.sleep(0.5)
    for node in range(lab.nodes) if RESTARTS else ():
        lab.fault("kill", node)
        lab.fault("restart", node)
        time.sleep(2)
        assert settle(lab)
    if OTHERS:
        other_routes_come_and_go(lab)
    feed.send(table(feed, 2, 1000 if CONTROL else 10_000))
    time.sleep(4)
    client.rate, client.reads = 60_000, True
    if not wait_for(lambda: len(client.rib) < ROUTES, 45):
        assert any(it[5][4] == struct.pack("!I", 2) for it in client.heard[-10:]), "it has not read what was queued"
        return []
    say("the first withdrawal")
    time.sleep(32)
    assert not client.ended, client.ended
    withdrawn, lacking = sum(it[5] is None for it in client.heard), ROUTES - len(client.rib)
    return [f"the client was sent {withdrawn} withdrawals of live routes, and lacks {lacking} after 30 s"] * bool(lacking)


run_lab(check, both_versions(offer(FAMILY, *[V4] * OTHERS), rest="[memory]\nbudget_mib = 4096\n", hold=90), 5 if RESTARTS else 3, seconds=300 if OTHERS else 150)
