#!/usr/bin/env python3
"""A second cluster that was created without `--shadow` waits while the first serves. Then one node of the first pauses for 3 s, as each does in turn.
The second takes the short gap of that failover for the other's end, forms, and both answer for the service address.

It takes `any LAYOUT`.
Cause: `first_start::guard` drops the obstacle after one silent half second, even if it has heard the other cluster until just then.
Promises: B1, B5, and upgrade.md ("a new cluster does not form while another serves its address"). It is what is left of bug 993.
CONTROL=1 pauses no node."""

import signal
import time

import two_clusters
from two_clusters import LAYOUT, Pair, connect
from wiring import CONTROL, ended, main


def check(net):
    create = two_clusters.Side.create
    two_clusters.Side.create = lambda side, *_: create(side)
    pair = Pair(net, LAYOUT)
    pair.old.start()
    pair.old.settle()
    peers = [connect(net, f"198.19.0.{n}", hold=9) for n in range(1, 13)]
    pair.new.start()
    time.sleep(5)
    assert "another cluster serves" in pair.new.do("show", "cluster")[1]
    since = time.monotonic()
    for i in pair.old.all:
        pair.old.signal(signal.SIGCONT if CONTROL else signal.SIGSTOP, i)
        time.sleep(3)
        pair.old.signal(signal.SIGCONT, i)
        time.sleep(2)
        if pair.new.speaks():
            time.sleep(10)
            return ["the second cluster has formed beside the first", *ended(peers, since)]
        pair.old.settle()
    return ended(peers, since)


main(check, 200)
