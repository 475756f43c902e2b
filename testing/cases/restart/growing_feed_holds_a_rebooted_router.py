#!/usr/bin/env python3
"""A real BIRD and a feed lose power together, and both are back 13 s later. BIRD starts with `-R`, so it installs and announces no
route before End-of-RIB. The feed sends its table at once, and then one new prefix every 3 s, as a live table does. For five sixths
of `deferral_time` (150 s), no other client gets BIRD's route. The cluster had no fault.

Promise: H8 (only an outage of the cluster defers). The journal of bug 1157 puts a rebooted router's wait at 20 s.
Cause (read): since that fix `Withholding::of` (sessions/partition/withholding.rs) lets a peer with Restart State wait, and
`partial_limit` (deciding/deferral/mod.rs) shortens the wait only for a source that is absent.

CONTROL=1: the feed adds no prefix.
"""

import time

from common import background
from reports import EDGES, Bird, Cluster, group, needs, network, until
from restarts import keys
from speakers import V4, route
from wiring import CONTROL, main

BIRD = """protocol static { ipv4; route 20.0.0.0/24 blackhole; }
protocol bgp up { local 198.19.0.1 as 65000; neighbor 198.18.0.1 as 65000; multihop; graceful restart on; connect delay time 1;
    ipv4 { import all; export all; }; }"""
OWN, FEED = route(V4, "20.0.0.0/24"), "198.19.1.1"


def check(net):
    def feed():
        peer = net.peer(FEED, [V4])
        peer.send(peer.announcement(keys(100)))
        return peer

    def grow(peer):
        for key in keys(0 if CONTROL else 60, 100):
            time.sleep(3)
            peer.send(peer.announcement([key]))

    network(net)
    Cluster(net, 1, group("edges", "client", "ipv4", EDGES, "graceful_restart = true\nhold_time = 9")).settle()
    other, source, bird = net.peer("198.19.1.2", [V4]), feed(), Bird(net, 1, BIRD)
    assert until(lambda: OWN in other.table, 20)
    time.sleep(3)
    net.sh("r", "nft add table ip f; nft 'add chain ip f f { type filter hook forward priority 0; }'")
    net.sh("r", ";".join(f"nft add rule ip f f ip {way} {it} drop" for way in ("saddr", "daddr") for it in (FEED, bird.address)))
    bird.process.kill()
    time.sleep(13)
    assert source.ended and OWN not in other.table
    net.sh("r", "nft delete table ip f")
    background(grow, feed())
    bird.start("-R")
    assert until(lambda: "Established" in bird("show protocols"), 20)
    has_come = until(lambda: OWN in other.table, 60)
    assert not other.ended and "Established" in bird("show protocols")
    return ["60 s after its return, BIRD still waits for End-of-RIB, and no client has its route"] * (not has_come)


needs("bird", "nft")
main(check, 150)
