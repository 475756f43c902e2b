#!/usr/bin/env python3
"""After a lower route target was added to all VPNs, a slow client is sent withdrawals of live routes that have flapped.

VPNs use the same addresses, and all are given one more target, which is lower than their own. A client with the whole table stops
reading while the first VPN's routes change. They are withdrawn, and return unchanged half a second later. Four seconds after
that the client reads again, at 60 KB/s.

  HOW=two (default)  there are two VPNs;
  HOW=newer          there are four, and the last was created after that target was added.

Promises: G14 (a slow client "receives the newest state when it reads again"), B8. The README's bug 903 needs two million withdrawals.
Cause: `place` (rib/src/decision/buckets.rs) takes another VPN's route for a sibling, and prefers its home to the route's former one.
CONTROL=1: the added target is higher than their own.
"""

import os
import struct
import time

from common import attribute, wait_for
from families import CONTROL, VPN, Router, labelled, offer, rd, stack, targets
from speakers import both_versions, run_lab, settle

ROUTES, SHARED = 4000, 9000 if CONTROL else 10
OLDER, NEWER = ((1, 2, 3), (4,)) if os.environ.get("HOW") == "newer" else ((1, 2), ())


def prefix(vpn, n):
    return labelled(f"10.{n >> 8}.{n & 255}.0/24", stack(100), rd(vpn))


def table(feed, vpn, med, *shared):
    more = attribute(0x80, 4, struct.pack("!I", med)) + targets(1000 + vpn, *shared) + attribute(0xC0, 200, bytes(840))
    return b"".join(feed.reach(VPN, prefix(vpn, n), more, path=[1000 + n]) for n in range(ROUTES))


def check(lab):
    assert settle(lab)
    feed, client = Router("198.19.0.1", [VPN], hold=90), Router("198.19.0.2", [VPN], hold=90, buffer=32768)
    for vpns, shared in (OLDER, ()), (OLDER, [SHARED]), (NEWER, [SHARED]):
        due = len(client.heard) + len(vpns) * ROUTES
        feed.send(b"".join(table(feed, it, 0, *shared) for it in vpns))
        assert wait_for(lambda due=due: len(client.heard) == due, 30), "no table"
    whole, client.reads = len(client.rib), False
    feed.send(table(feed, 1, 1, SHARED))
    assert wait_for(feed.acknowledged, 30), "the changes were not taken"
    time.sleep(2)
    feed.send(b"".join(feed.unreach(VPN, prefix(1, n)) for n in range(ROUTES)))
    time.sleep(0.5)
    feed.send(table(feed, 1, 1, SHARED))
    time.sleep(4)
    client.rate, client.reads, start = 60_000, True, len(client.heard)
    if not wait_for(lambda: len(client.rib) < whole, 45):
        assert len(client.heard) > start + 2000, "it has not read what was queued"
        return []
    time.sleep(32)
    assert not client.ended, client.ended
    withdrawn = sum(it[5] is None for it in client.heard)
    return [f"the client was sent {withdrawn} withdrawals of live routes, and lacks {whole - len(client.rib)} after 30 s"]


run_lab(check, both_versions(offer(VPN), rest="[memory]\nbudget_mib = 4096\n", hold=90), seconds=170)
