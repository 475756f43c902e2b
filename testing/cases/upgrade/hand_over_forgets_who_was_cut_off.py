#!/usr/bin/env python3
"""Bug 928 with an upgrade. The network beyond the gateway is out, so a client and a source lose their sessions. Meanwhile the
cluster hands over to another. The client returns 3 s before the source, and gets End-of-RIB with none of the routes that it kept.

Promise: H7, as for bug 928.
Cause (read): a hand-over does not carry `Outages` (deciding/deferral/outages.rs), and is refused only once a peer has returned.

CONTROL=1: the outage alone.
"""

import time

from restarts import CONTROL, capabilities, keys, until
from speakers import V4
from two_clusters import connect
from upgrade import pair_of
from wiring import main

ROUTES = keys(100)


def check(net):
    def feed():
        peer = connect(net, "198.19.0.1", [V4])
        peer.send(peer.announcement(ROUTES))
        return peer

    pair = pair_of(net, "apart", "graceful_restart = true")
    pair.start()
    source, client = feed(), connect(net, "198.19.1.1", [V4], more=capabilities())
    assert until(lambda: len(client.table) == len(ROUTES), 20)
    time.sleep(3)
    net.sh(None, "ip link set r-eth1 nomaster")
    time.sleep(15)
    assert source.ended and client.ended
    assert CONTROL or not pair.hand_over()
    net.sh(None, "ip link set r-eth1 master far")
    early = set()
    client = connect(net, client.address, [V4], more=capabilities(), seen=lambda peer, key, *_: peer.ends_of_rib or early.add(key))
    client.end_of_rib(V4)
    time.sleep(3)
    feed()
    assert until(lambda: client.ends_of_rib and len(client.table) == len(ROUTES), 30)
    return [f"End-of-RIB came with {len(early)} of {len(ROUTES)} routes"] * (len(early) < len(ROUTES))


main(check)
