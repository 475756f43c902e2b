#!/usr/bin/env python3
"""A second cluster that was created without `--shadow`, where `cluster create` could not notice the first, ends that one's sessions when it starts.

It takes `any LAYOUT`. Both clusters are created before either runs. The second must say why it waits, and form once the first has stopped.
NO_PINGS=1, with the layout `routed`: the racks' routers drop pings.

Promises: G29, B5."""

import os
import time

import two_clusters
from two_clusters import LAYOUT, Pair, connect, failed
from wiring import ended, main


def check(net):
    create = two_clusters.Side.create
    two_clusters.Side.create = lambda side, *_: create(side)
    pair = Pair(net, LAYOUT)
    for router in ["r0", "r1", "r2"] * ("NO_PINGS" in os.environ):
        rules = "table ip pings { chain f { type filter hook forward priority 0; icmp type echo-request drop; }; }\n"
        net.sh(router, f"nft -f {net.write('pings.nft', rules)}")
    pair.old.start()
    pair.old.settle()
    peers = [connect(net, f"198.19.0.{n}", hold=9) for n in range(1, 13)]
    since = time.monotonic()
    pair.new.start()
    time.sleep(8)
    status, text = pair.new.do("show", "cluster")
    found = ended(peers, since) + failed(the_second_cluster_does_not_wait=status and "another cluster serves" in text)
    pair.old.kill()
    pair.new.settle()
    return found


main(check)
