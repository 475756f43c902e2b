#!/usr/bin/env python3
"""A slow PE that keeps adding memberships never gets its VPN End-of-RIB, though it has every route.

The PE sends 40 memberships and its End-of-RIB, and reads more slowly than the routes change. Every 3 s it asks for one
more target, which no route has. It has all 10,000 routes after one round, and no End-of-RIB two rounds later.
MARKER=refresh shows the same of the EoRR after a ROUTE-REFRESH.

Promise: G15, "End-of-RIB and EoRR always follow the complete table, even if the client stays slower than the churn".
Its one exception is for changes of export policy.

CONTROL=1 adds no membership.
"""

import itertools
import os
import random
import time

from common import background, config, run, wait_for
from record import CONTROL, RTC, VPN, A, Router, ip, key, membership, now, rt

COUNT, TARGETS = 10_000, 40
IS_REFRESH = os.environ.get("MARKER") == "refresh"
KEYS = [key(VPN, f"10.{n // 250}.{n % 250}.0/24", 1 + n % TARGETS) for n in range(COUNT)]


def check(lab):
    source = Router("198.19.0.1", families=(VPN,), hold=90).open()
    pe = Router("198.19.0.2", families=(VPN, RTC), hold=90, buffer=65536)

    def announce(numbers, version):
        plain = A(hop=ip("10.0.0.1"), lp=100, label=16, other=bytes(900))
        each = ((KEYS[n], plain._replace(ext=(rt(1 + n % TARGETS),), large=((1, n, version),))) for n in numbers)
        source.send(b"".join(source.announce([k], a) for k, a in each))

    def ask_for(*targets):
        pe.send(pe.announce([membership(n) for n in targets], A(hop=ip("10.0.0.2"), lp=100)))

    def churn():
        for version in itertools.count(1):
            announce(random.sample(range(COUNT), 250), version)
            time.sleep(0.1)

    def add_memberships():
        for target in itertools.count(1000):
            time.sleep(3)
            ask_for(target)

    announce(range(COUNT), 0)
    source.end_of_rib()
    assert source.acknowledged()
    time.sleep(2)
    pe.pace = 0 if IS_REFRESH else 60_000
    pe.open()
    ask_for(*range(1, TARGETS + 1))
    pe.end_of_rib()
    is_whole, has_marker = lambda: len(pe.table) > COUNT, lambda: pe.ends[VPN]
    if IS_REFRESH:
        assert wait_for(has_marker, 30)
        pe.pace = 60_000
        pe.refresh(VPN)
        assert wait_for(lambda: VPN in pe.refreshing, 10)
        is_whole, has_marker = lambda: not pe.refreshing.get(VPN), lambda: pe.count["refreshes"]
    background(churn)
    if not CONTROL:
        background(add_memberships)
    assert wait_for(is_whole, 90)
    since, read = now(), pe.count["routes"]
    assert wait_for(lambda: has_marker() or pe.count["routes"] > read + 2 * COUNT and now() > since + 35, 120)
    if has_marker():
        return []
    return [f"no marker {now() - since:.0f} s and {pe.count['routes'] - read} routes after the PE's table was whole"]


run(check, config('families = ["vpnv4", "rt-constrain"]').replace("hold_time = 9", "hold_time = 90"))
