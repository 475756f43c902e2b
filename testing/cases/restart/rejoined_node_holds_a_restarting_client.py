#!/usr/bin/env python3
"""A restarting client on a node that has rejoined gets no End-of-RIB for as long as a source without graceful restart trickles.

Clients and two sources are cut off together. One source returns with its whole table, and the other adds a route every 2 s.
A first client returns with Restart State, and gets End-of-RIB after 20 s. Then a node restarts, and the other clients return.

Promise (graceful-restart.md): "A restarting peer waits longer than 20 s only while a source with graceful restart sends its table."
Cause: the fix of bug 1580. The node has missed the first vote, so its `voted_on` is empty, and `Sources::excuse`
(deciding/deferral/partial.rs) wants a second. But `is_vote_due` is set on that node alone, so the others await the source.

CONTROL=1: no node restarts.
"""

import time

from common import background, config
from operating import owner
from restarts import CONTROL, connect, keys, until
from speakers import V4, run_lab, settle


def trickle(source):
    for it in keys(100, 1000):
        source.load([it])
        time.sleep(2)


def check(lab):
    assert settle(lab)
    feed, other = connect("198.19.0.3", restart=1), connect("198.19.0.2", restart=None)
    peers = [feed, other, *(connect(f"198.19.1.{n}") for n in range(1, 11))]
    feed.load(keys(100))
    other.load(keys(1, 1000))
    for it in peers:
        it.end_of_rib(V4)
    time.sleep(2)
    for it in "198.19.0.0/24", "198.19.1.0/24":
        lab.fault("lose", 100, "all", "port=peers", "way=both", f"peer={it}")
    assert until(lambda: all(it.ended for it in peers), 20)
    time.sleep(3)
    lab.fault("heal")
    first, feed = connect(peers[2].address, r_bit=True), connect(feed.address, restart=1)
    feed.load(keys(100))
    feed.end_of_rib(V4)
    background(trickle, connect(other.address, restart=None))
    assert until(lambda: first.ends_of_rib, 30)
    if not CONTROL:
        lab.fault("crash", 1)
        lab.fault("restart", 1)
        assert settle(lab)
    late = [connect(it.address, r_bit=True) for it in peers[3:]]
    until(lambda: all(it.ends_of_rib for it in late), 45)
    assert not any(it.ended for it in late)
    left = [owner(lab, it.address) for it in late if not it.ends_of_rib]
    return [f"{len(left)} of {len(late)} restarting clients have no End-of-RIB after 45 s; their nodes: {left}"] * bool(left)


run_lab(check, config("graceful_restart = true"), seconds=180)
