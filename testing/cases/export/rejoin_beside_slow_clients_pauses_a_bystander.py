#!/usr/bin/env python3
"""While a restarted node rejoins beside slow clients, another peer's few new routes take over 30 s to reach a prompt client.

Three sites are 90 ms apart. An upstream churns its 200,000 routes at RATE prefixes a second, and 30 clients read 100 to 190 KB/s.
A node restarts. Every few seconds a PE announces 1,500 new routes, in 200 KB. They take about a second before the restart, and
most of a minute during it, although no node is near its budget.

Promises: B9, G14 (a slow client delays no other), G20, and G13 (at most 5 s for a table that arrives too fast).
Cause: while any slot has a joiner, old values of a 64th of the budget stop floods (node/src/exporting/overflow.rs), and those of
slow clients count. `follow_pause` (sessions/session/mod.rs) then leaves two segments a second to each peer whose last 512 changes
were new routes. The churn that makes the old values goes on, so the pause lasts as long as the joiner takes.

CONTROL=1: the clients read at once.
"""

import os
import random
import struct
import time

from common import attribute, background, wait_for
from families import CONTROL, Sink, probe
from shares import keys, rest
from speakers import V4, Speaker, both_versions, run_lab, say, settle

ROUTES, BURST, RATE = 200_000, 1500, int(os.environ.get("RATE", "40000"))


def table(feed, first, count, version):
    tags = ((at, attribute(0xC0, 32, struct.pack("!III", 1, version, at))) for at in range(first, first + count, 5))
    return b"".join(feed.announcement(keys(at, 5), tag, 8) for at, tag in tags)


def churn(feed):
    version = 1
    while feed.send(table(feed, random.randrange((ROUTES - RATE // 40) // 5) * 5, RATE // 40, version)):
        version += 1
        time.sleep(0.025)


def check(lab):
    def burst(number):
        began, routes = time.monotonic(), enumerate(keys(ROUTES + number * BURST, BURST), 1)
        edge.send(b"".join(edge.announcement([key], probe((number + 1) * (n == BURST)) + attribute(0x80, 4, struct.pack("!I", n)), 8) for n, key in routes))
        wait_for(lambda: number + 1 in prompt.probes, 70)
        say(f"burst {number} took {(took := time.monotonic() - began):.1f} s, and the nodes hold {lab.memory_mib()} MiB")
        time.sleep(2)
        return took

    assert settle(lab)
    feed, edge = Speaker("198.18.1.1", [V4], hold=90), Speaker("198.18.1.2", [V4], hold=90)
    feed.send(table(feed, 0, ROUTES, 0))
    rest(lab)
    prompt, *clients = [Sink(f"198.19.1.{n + 1}", [V4], 0) for n in range(31)]
    assert wait_for(lambda: all(it.is_whole or it.bytes > 20 * ROUTES for it in clients), 30)
    lab.fault("delay", 45, "all", "with=other-zones")
    for n, it in enumerate(clients):
        it.pace = 0 if CONTROL else 100_000 + 3000 * n
    background(churn, feed)
    time.sleep(20)
    before = burst(0)
    lab.fault("kill", 2)
    time.sleep(2)
    lab.fault("restart", 2)
    number, end = 1, time.monotonic() + 75
    while time.monotonic() < end:
        if (took := burst(number)) > 30:
            return [f"{BURST} new routes took {took:.0f} s to reach a prompt client, against {before:.1f} s before the restart"]
        number += 1
    assert not any(it.ended for it in (feed, edge, prompt))
    return []


run_lab(check, both_versions(rest="[memory]\nbudget_mib = 512\n", hold=90), flags=["--zones", 3], seconds=270)
