#!/usr/bin/env python3
"""When the BGP-LS feed of two clusters ends, one freezes a part of the topology, and withdraws living PEs' routes for good.

Two clusters peer with each other as non-clients, with the clients' families. A producer sends both the same IGP of 1,000
routers, whose loopbacks are tracked. Its sessions end a second apart, as two hold timers would. The first cluster goes on
with the second's copy, which is then withdrawn on a session that stays up. It publishes costs from the middle of that
withdrawal, and keeps those as "the last costs" until a feed returns. No router has failed. It depends on timing, so this
tries up to ten times. Any reflector between a producer and Stratus would withdraw in this way.

Promises: K11 (the last costs stay while the feed is absent), K9 and B3.

CONTROL=1: the clusters exchange no BGP-LS.
"""

import os
import time

import connectors
from reports import EDGES, Cluster, dial, group, network, until
from speakers import V4, route, say
from wiring import main

CONTROL = os.environ.get("CONTROL") == "1"
ROUTERS, CORES = 1000, 4
IGP = '[igp]\nrouters = ["10.255.0.1"]\ntrack = ["10.255.0.0/16"]\n'


def loopback(n):
    return f"10.255.{n >> 8}.{n & 255}"


class Producer(connectors.Producer):
    """Sends four meshed core routers, and PEs with links to two of them."""

    def __init__(self, net, cluster):
        self.peer, self.protocol, self.instance = dial(net, "198.19.1.1", cluster, [connectors.LINK_STATE], hold=30), connectors.ISIS, 0
        for n in range(1, ROUTERS + 1):
            self.router(n, loopback(n))
            for core in range(1, min(n, CORES + 1)):
                if n <= CORES or (n + core) % 2:
                    self.link(core, n)
        self.end()


def check(net):
    network(net)
    common, shared = IGP + group("edges", "client", "ipv4 bgp-ls", EDGES), "ipv4" if CONTROL else "ipv4 bgp-ls"
    clusters = [Cluster(net, n, common + group("twin", "non-client", shared, [f"198.18.0.{3 - n}"])) for n in (1, 2)]
    clients = []
    for it in clusters:
        it.settle()
        clients.append(dial(net, "198.19.1.2", it, (V4,), hold=30))
        source = dial(net, "198.19.1.3", it, (V4,), hold=30)
        for n in range(1, ROUTERS + 1):
            connectors.announce(source, [route(V4, f"20.{n >> 8}.{n & 255}.0/24")], loopback(n))

    def have_all():
        return all(len(it.table) == ROUTERS for it in clients)

    def least_reached():
        return min(it.ask("show", "igp").get("routers", 0) for it in clusters)

    def is_current(cluster):
        shown = cluster.ask("show", "igp")
        return (shown.get("state"), shown.get("routers")) == ("current", ROUTERS)

    for attempt in range(1, 11):
        producers = [Producer(net, it) for it in clusters]
        assert until(lambda: all(map(is_current, clusters)) and have_all(), 40)
        time.sleep(3)
        for it in producers:
            it.peer.hang_up(True)
            time.sleep(1)
        time.sleep(2)
        if not until(lambda: have_all() and least_reached() == ROUTERS, 35):
            assert not any(it.ended for it in clients)
            say(clusters[0].run("show", "igp"))
            return [f"in attempt {attempt}, {ROUTERS - least_reached()} living PEs still count as unreachable 35 s after the feed ended"]
    return []


main(check, 300)
