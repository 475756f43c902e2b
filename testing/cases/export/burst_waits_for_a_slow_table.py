#!/usr/bin/env python3
"""One UPDATE that withdraws 600 prefixes waits for the whole first table of a slow client, even that of another family.

A client holds all 600 IPv4 routes, and reads its first IPv6 table at 60 KB/s, which takes two minutes. In that table's
20th second the upstream withdraws the 600 in one UPDATE of 2.4 KB. Nothing else happens. 30 s later the client holds them all.

Promise: G13 (guarantees: P3): a change waits for its turn in an initial table only in that table's first 15 s.

CONTROL=1 withdraws 500."""

import os
import struct
import time

from common import attribute, wait_for
from shares import keys
from speakers import V4, V6, Speaker, both_versions, route, run_lab, say

GONE, RATE, ROUTES = 500 if os.environ.get("CONTROL") == "1" else 600, 60_000, 8000


class Slow(Speaker):
    def _read(self):
        self.rate = RATE
        super()._read()


def check(lab):
    feed, gone = Speaker("198.18.1.1", [V4, V6], 90), keys(0, GONE)
    feed.send(feed.announcement(gone))
    for n in range(ROUTES):
        more = attribute(0xC0, 200, struct.pack("!I", n) + bytes(840))
        feed.send(feed.announcement([route(V6, f"2400:{n:x}::/32")], more))
    assert wait_for(feed.acknowledged, 60), "the table was not taken"
    time.sleep(2)
    client = Slow("198.19.0.1", [V4, V6], 90, buffer=32768)
    time.sleep(20)

    def held():
        time.sleep(0.2)
        return sum(it in client.table for it in gone)

    assert held() == GONE, "the IPv4 routes did not come first"
    feed.send(feed.withdrawal(gone))
    began, had = time.monotonic(), client.updates
    if wait_for(lambda: not held(), 30):
        say(f"withdrawn after {time.monotonic() - began:.1f} s")
        assert V6 not in client.ends_of_rib, "the table was over too soon"
        return []
    assert not client.ended and client.updates - had > 1400, "the client did not read"
    return [f"30 s and {client.updates - had} other UPDATEs later, the client holds {held()} of {GONE} withdrawn routes"]


run_lab(check, both_versions(rest="[memory]\nbudget_mib = 4096\n", hold=90), seconds=150)
