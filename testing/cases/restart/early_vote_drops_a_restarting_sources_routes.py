#!/usr/bin/env python3
"""After a vote for one restarting router, a client gets End-of-RIB before the routes of a second, which has waited for ours.

All peers are cut off together. A feed returns with its whole table, and a source without graceful restart adds routes for 18 s.
Two routers return with Restart State, 10 s apart. The second has routes, and sends them as soon as it has our End-of-RIB.
It gets that only together with the client, which so drops the routes that it has kept.

Promises: H7, G15, and graceful-restart.md: restarting peers get End-of-RIB first, and the others once those have sent their tables.
Cause: the fix of bug 1580 spends the first vote on the first router, before the slow source has ended. For the second router,
`Sources::excuse` (deciding/deferral/partial.rs) then wants the second vote. But that awaits this router's own table, until it is idle.

CONTROL=1: the first router stays away.
"""

import time

from common import background, config
from restarts import CONTROL, connect, keys, until
from speakers import V4, run_lab, settle

FEED, SLOW, KEPT = keys(100), keys(10, 1000), keys(100, 2000)


def trickle(source):
    for it in SLOW:
        source.load([it])
        time.sleep(2)


def check(lab):
    assert settle(lab)
    feed, slow = connect("198.19.0.1", restart=1), connect("198.19.0.2", restart=None)
    first, second, client = connect("198.19.0.3"), connect("198.19.0.4", restart=1), connect("198.19.0.5")
    peers = feed, slow, first, second, client
    for it, routes in (feed, FEED), (slow, SLOW), (second, KEPT):
        it.load(routes)
    for it in peers:
        it.end_of_rib(V4)
    time.sleep(2)
    lab.fault("lose", 100, "all", "port=peers", "way=both", "peer=198.19.0.0/24")
    assert until(lambda: all(it.ended for it in peers), 20)
    time.sleep(4)
    lab.fault("heal")
    if not CONTROL:
        first = connect(first.address, r_bit=True)
    feed = connect(feed.address, restart=1)
    feed.load(FEED)
    feed.end_of_rib(V4)
    background(trickle, connect(slow.address, restart=None))
    client = connect(client.address)
    client.end_of_rib(V4)
    time.sleep(10)
    second, began = connect(second.address, restart=1, r_bit=True), time.monotonic()
    assert until(lambda: second.ends_of_rib, 60)
    time.sleep(0.5)
    second.load(KEPT)
    second.end_of_rib(V4)
    assert until(lambda: client.ends_of_rib and len(client.table) == 210, 40)
    print(f"the second router waited {second.end_of_rib_came - began:.1f} s")
    return [f"the client's End-of-RIB came with {client.at_end_of_rib} of 210 routes"] * (client.at_end_of_rib < 210)


run_lab(check, config("graceful_restart = true"), seconds=180)
