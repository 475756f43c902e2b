#!/usr/bin/env python3
"""Bug 1300's fix spends half of a slow client's ranges on a burst from before its session, so single changes wait for its table.

600 prefixes from 120 origins appear. Then a client connects, and reads 50,000 IPv6 routes at 60 KB/s, which takes twelve minutes.
From the 20th second on, 220 more prefixes appear, five a second. 30 s after the last, the client still lacks many.

Promise: G13 (guarantees: P3): a change waits for its turn in an initial table only in that table's first 15 s.
Cause: export sent every home that was remembered, for a minute, ahead of
the table, also if the burst is older than the table. Each takes two of the peer's 512 ranges.

CONTROL=1 has no burst.
"""

import os
import struct
import time

from common import attribute, wait_for
from families import V6, Router
from speakers import both_versions, run_lab

ORIGINS, ROUTES, SINGLES = 0 if os.environ.get("CONTROL") == "1" else 120, 50_000, 220
MED = struct.pack("!I", 7)


def prefix(n):
    return b"\x30" + struct.pack("!IH", 0x24000000 + n, 0)


def check(lab):
    def lacking():
        time.sleep(0.2)
        return SINGLES - sum(it[5].get(4) == MED for it in list(client.heard))

    feed = Router("198.19.0.1", [V6], hold=90)
    feed.send(b"".join(feed.reach(V6, prefix(n), attribute(0xC0, 200, bytes(840)), path=[1000 + n]) for n in range(ROUTES)))
    assert wait_for(feed.acknowledged, 60), "the table was not taken"
    time.sleep(3)
    fields = (b"".join(prefix(ROUTES + 5 * n + it) for it in range(5)) for n in range(ORIGINS))
    feed.send(b"".join(feed.reach(V6, it, b"", path=[70_000 + n]) for n, it in enumerate(fields)))
    time.sleep(3)
    client = Router("198.19.0.2", [V6], hold=90, buffer=32768)
    client.rate = 60_000
    time.sleep(20)
    for n in range(SINGLES):
        feed.send(feed.reach(V6, prefix(60_000 + n), attribute(0x80, 4, MED), path=[80_000 + n]))
        time.sleep(0.2)
    wait_for(lambda: not lacking(), 30)
    assert not client.ended and 1000 < len(client.rib) < ROUTES, client.ended or len(client.rib)
    return [f"30 s later the client lacks {lacking()} of {SINGLES} new routes"] * bool(lacking())


run_lab(check, both_versions(rest="[memory]\nbudget_mib = 4096\n", hold=90), seconds=200)
