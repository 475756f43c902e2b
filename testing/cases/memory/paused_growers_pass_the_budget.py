#!/usr/bin/env python3
"""While a restarted node rejoins beside slow clients, peers that announce tables are paused, and still take a node past its budget.

The setting is that of bug 1587, with 320 MiB. GROWERS peers send new routes, five to an UPDATE, as fast as they may.

Promises: G20, and the manual's "Slow clients". It is bug 497 again.
Cause: `Backlog` (node/src/sessions/session/backlog.rs) forgot what a peer had added. So the pause lifted every few
seconds, and the peer then used its whole credit.

CONTROL=1: there are two growers.
"""

import os
import random
import struct
import time

from common import attribute, background, wait_for
from families import CONTROL, Sink
from shares import keys, rest, stats
from speakers import V4, Speaker, both_versions, run_lab, say, settle

ROUTES, BUDGET, GROWERS = 200_000, 320, 2 if CONTROL else int(os.environ.get("GROWERS", "24"))


def table(feed, first, count, version):
    tags = ((at, attribute(0xC0, 32, struct.pack("!III", 1, version, at))) for at in range(first, first + count, 5))
    return b"".join(feed.announcement(keys(at, 5), tag, 8) for at, tag in tags)


def churn(feed):
    version = 1
    while feed.send(table(feed, random.randrange((ROUTES - 1000) // 5) * 5, 1000, version)):
        version += 1
        time.sleep(0.025)


def grow(peer, first):
    while peer.send(table(peer, first, 500, 0)):
        first += 500


def check(lab):
    assert settle(lab)
    feed = Speaker("198.18.1.1", [V4], hold=90)
    feed.send(table(feed, 0, ROUTES, 0))
    rest(lab)
    clients = [Sink(f"198.19.1.{n + 1}", [V4], 0) for n in range(31)]
    assert wait_for(lambda: all(it.is_whole or it.bytes > 20 * ROUTES for it in clients), 30)
    lab.fault("delay", 45, "all", "with=other-zones")
    for n, it in enumerate(clients[1:]):
        it.pace = 100_000 + 3000 * n
    background(churn, feed)
    time.sleep(20)
    growers = [Speaker(f"198.18.1.{10 + n}", [V4], hold=90) for n in range(GROWERS)]
    lab.fault("kill", 2)
    time.sleep(2)
    lab.fault("restart", 2)
    time.sleep(4)
    for n, it in enumerate(growers):
        background(grow, it, 300_000 + n * (2_000_000 // GROWERS * 5))
    peak = 0
    for _ in range(18):
        time.sleep(5)
        peak = max(peak, *lab.memory_mib())
        say(f"{stats(lab)[0]['prefixes']} prefixes, {lab.memory_mib()} MiB, {sum(bool(it.ended) for it in growers)} growers closed")
    lost = [f"{it.address} was closed: {it.ended}" for it in (feed, *clients) if it.ended]
    return [f"a node took {peak} MiB of {BUDGET}"] * (peak > BUDGET) + lost[:3]


run_lab(check, both_versions(rest=f"[memory]\nbudget_mib = {BUDGET}\n", hold=90), flags=["--zones", 3], seconds=240)
