#!/usr/bin/env python3
"""One UPDATE that withdraws 600 prefixes waits for a slow client's whole route refresh in that family.

A client holds 8,000 IPv6 routes, asks for them again, and reads them at 60 KB/s, which takes two minutes. In the 20th second
the upstream withdraws, in one UPDATE of 3 KB, 600 that have yet to come again. Nothing else happens. 30 s later the client still holds most of them.

Promises: B3, G13; the fix of bug 1180, which is meant for "a first table or refresh".

CONTROL=1 withdraws 50.
"""

import os
import random
import struct
import time

from common import attribute, wait_for
from speakers import V6, Speaker, both_versions, route, run_lab, say

GONE, RATE, ROUTES = 50 if os.environ.get("CONTROL") == "1" else 600, 60_000, 8000


class Slow(Speaker):
    def _read(self):
        self.rate = 5 * RATE
        super()._read()


def check(lab):
    feed, table, again = Speaker("198.18.1.1", [V6], 90), [route(V6, f"2400:{n:x}::/32") for n in range(ROUTES)], set()
    for n, key in enumerate(table):
        feed.send(feed.announcement([key], attribute(0xC0, 200, struct.pack("!I", n) + bytes(840))))
    assert wait_for(feed.acknowledged, 60), "the table was not taken"
    client = Slow("198.19.0.1", [V6], 90, buffer=32768, seen=lambda _, key, *rest: again.add(key))
    assert wait_for(lambda: len(client.table) == ROUTES and client.ends_of_rib, 60)
    client.rate = RATE
    time.sleep(2)
    again.clear()
    client.refresh(V6)
    time.sleep(20)
    gone = random.sample([it for it in table if it not in again], GONE)

    def held():
        time.sleep(0.2)
        return sum(it in client.table for it in gone)

    feed.send(feed.withdrawal(gone))
    began, had = time.monotonic(), client.updates
    if wait_for(lambda: not held(), 30):
        say(f"withdrawn after {time.monotonic() - began:.1f} s")
        assert len(again) < ROUTES, "the refresh was over too soon"
        return []
    assert not client.ended and client.updates - had > 1400, "the client did not read"
    return [f"30 s and {client.updates - had} other UPDATEs later, the client holds {held()} of {GONE} withdrawn routes"]


run_lab(check, both_versions(rest="[memory]\nbudget_mib = 4096\n", hold=90), seconds=180)
