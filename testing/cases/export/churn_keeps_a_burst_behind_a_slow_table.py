#!/usr/bin/env python3
"""While IPv4 churns, a burst of IPv6 withdrawals waits for a slow client's whole first VPN table.

The client holds all IPv4 and IPv6 routes, and reads its VPN table at 60 KB/s. From the 20th second on, IPv4 routes change faster than that.
Fifteen seconds later the source withdraws its 600 IPv6 routes, in 3 KB. The client still holds them 40 s later.

Promise: G13 (guarantees: P3): a change waits for its turn in an initial table only in that table's first 15 s.

CONTROL=1 leaves IPv4 alone.
"""

import itertools
import os
import random
import struct
import time

from common import attribute, background, wait_for
from shares import keys
from speakers import V4, V6, VPN, Speaker, both_versions, route, run_lab, say

FAMILIES, RATE, ROUTES = [V4, V6, VPN], 60_000, 8000
GONE = 600


class Slow(Speaker):
    def _read(self):
        self.rate = RATE
        super()._read()


def padding(n):
    return attribute(0xC0, 200, struct.pack("!I", n) + bytes(840))


def check(lab):
    def churn():
        for n in itertools.count():
            feed.send(b"".join(feed.announcement([it], padding(20 * n + at)) for at, it in enumerate(random.sample(four, 20))))
            time.sleep(0.1)

    def held():
        time.sleep(0.2)
        return sum(it in client.table for it in six)

    feed, four, six = Speaker("198.19.2.1", FAMILIES, 90), keys(0, 2000), [route(V6, f"2400:{n:x}::/32") for n in range(GONE)]
    for at in range(0, len(four), 500):
        feed.send(feed.announcement(four[at : at + 500]))
    feed.send(feed.announcement(six))
    for n in range(ROUTES):
        feed.send(feed.announcement([route(VPN, f"10.{n >> 8}.{n & 255}.0/24", n)], padding(n)))
    assert wait_for(feed.acknowledged, 60), "the table was not taken"
    time.sleep(2)
    client = Slow("198.19.0.1", FAMILIES, 90, buffer=32768)
    time.sleep(20)
    if os.environ.get("CONTROL") != "1":
        background(churn)
    time.sleep(15)
    assert held() == GONE, "the IPv6 routes did not come first"
    feed.send(feed.withdrawal(six))
    began, had = time.monotonic(), client.updates
    if wait_for(lambda: not held(), 40):
        say(f"withdrawn after {time.monotonic() - began:.1f} s")
        assert VPN not in client.ends_of_rib, "the table was over too soon"
        return []
    assert not client.ended and client.updates - had > 1000, client.ended or "the client did not read"
    return [f"40 s and {client.updates - had} other UPDATEs later, the client holds {held()} of {GONE} withdrawn routes"]


run_lab(check, both_versions('families = ["ipv4", "ipv6", "vpnv4"]', rest="[memory]\nbudget_mib = 4096\n", hold=90), seconds=150)
