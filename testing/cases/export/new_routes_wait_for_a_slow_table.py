#!/usr/bin/env python3
"""A burst of 600 new prefixes waits for its turn in a slow client's first table.

A client reads 8,000 IPv6 routes at 60 KB/s, which takes two minutes. In the 20th second the upstream announces 600 more,
from 50 origins, in 6 KB. Nothing else happens. 30 s later the client still lacks many of them.

Promise: G13 (guarantees: P3): a change waits for its turn in an initial table only in that table's first 15 s.

EACH is the number from each of the ORIGINS. CONTROL=1 announces 50.
"""

import os
import struct
import time

from common import attribute, wait_for
from families import V6, Router
from speakers import both_versions, run_lab

EACH, ORIGINS, ROUTES = 1 if os.environ.get("CONTROL") == "1" else int(os.environ.get("EACH", "12")), int(os.environ.get("ORIGINS", "50")), 8000
MED = struct.pack("!I", 7)


def prefix(n):
    return b"\x30" + struct.pack("!IH", 0x24000000 + n, 0)


def check(lab):
    def lacking():
        time.sleep(0.2)
        return EACH * ORIGINS - sum(it[5].get(4) == MED for it in list(client.heard))

    feed = Router("198.19.0.1", [V6], hold=90)
    feed.send(b"".join(feed.reach(V6, prefix(n), attribute(0xC0, 200, bytes(840)), path=[1000 + n]) for n in range(ROUTES)))
    assert wait_for(feed.acknowledged, 60), "the table was not taken"
    time.sleep(2)
    client = Router("198.19.0.2", [V6], hold=90, buffer=32768)
    client.rate = 60_000
    time.sleep(20)
    fields = (b"".join(prefix(ROUTES + EACH * n + it) for it in range(EACH)) for n in range(ORIGINS))
    feed.send(b"".join(feed.reach(V6, it, attribute(0x80, 4, MED), path=[20_000 + n]) for n, it in enumerate(fields)))
    wait_for(lambda: not lacking(), 30)
    assert not client.ended and 1000 < len(client.rib) < ROUTES, client.ended or len(client.rib)
    return [f"30 s later the client lacks {lacking()} of {EACH * ORIGINS} new routes"] * bool(lacking())


run_lab(check, both_versions(rest="[memory]\nbudget_mib = 4096\n", hold=90), seconds=120)
