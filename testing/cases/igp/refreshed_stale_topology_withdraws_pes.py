#!/usr/bin/env python3
"""While a long-lived stale topology is refreshed through another reflector, the routes of living PEs are withdrawn, or lose to a backup.

Two clusters with the manual's graceful restart peer with each other. The first learns the IGP from the second, whose producer
restarts and stays away for longer than its Restart Time. It returns with the same topology, and sends it within 2 s: nodes, links,
prefixes. No BGP-LS route is ever withdrawn. But once one route of a router is fresh, the first cluster ignores its other,
still stale ones, and so finds the loopbacks gone.

Promises: K9, K11, G9. CONTROL=1: the producer returns within its Restart Time, so nothing is marked as stale.
"""

import os
import time

import connectors
from reports import EDGES, Cluster, dial, group, network, until
from restarts import capabilities
from speakers import V4, route
from wiring import main

CONTROL = os.environ.get("CONTROL") == "1"
IGP = '[igp]\nrouters = ["10.255.0.1"]\ntrack = ["10.255.0.0/16"]\n'
RESTART = "graceful_restart = true\nlong_lived_stale_time = 14_400\n"
KEYS = {it: route(V4, f"21.{it}.0.0/24") for it in range(2, 22)}


class Producer(connectors.Producer):
    """Sends a star."""

    def __init__(self, net, cluster):
        families = [connectors.LINK_STATE]
        more = capabilities(families, restart=60 if CONTROL else 2, long=14_400)
        self.peer, self.protocol, self.instance = dial(net, "198.19.1.4", cluster, families, hold=30, more=more), connectors.ISIS, 0
        for it in 1, *KEYS:
            self.announce(self.nlri(1, it), connectors.tlv(1024, b"\0"))
        for it in KEYS:
            self.link(1, it)
            time.sleep(0.04)
        for it in 1, *KEYS:
            self.announce(self.prefix(it, f"{connectors.loopback(it)}/32"), connectors.tlv(1155, bytes(4)))
            time.sleep(0.05)
        self.end()


def check(net):
    network(net)
    common = IGP + group("edges", "client", "ipv4 bgp-ls", EDGES, RESTART)
    ours, twin = (Cluster(net, n, common + group("twin", "non-client", "ipv4 bgp-ls", [f"198.18.0.{3 - n}"], RESTART)) for n in (1, 2))
    ours.settle()
    twin.settle()
    producer, lost = Producer(net, twin), set()
    assert until(lambda: ours.ask("show", "igp").get("routers") == 21, 40)
    time.sleep(5)
    source, backup = (dial(net, it, ours, (V4,), hold=30) for it in ("198.19.1.2", "198.19.1.3"))
    for router, key in KEYS.items():
        connectors.announce(source, [key], connectors.loopback(router))
    time.sleep(2)
    connectors.announce(backup, list(KEYS.values()), backup.address, 50)
    client = dial(net, "198.19.1.9", ours, (V4,), hold=30, seen=lambda _, key, __, found: found and found[3] != backup.id or lost.add(key))
    assert until(lambda: len(client.table) == len(KEYS), 10) and not lost
    producer.peer.hang_up(True)
    time.sleep(10)
    early = len(lost)
    lost.clear()
    producer = Producer(net, twin)
    time.sleep(8)
    assert not client.ended and not producer.peer.ended and len(client.table) == len(KEYS)
    complaints = [f"the routes of {early} of 20 living PEs were withdrawn or lost as the topology went stale"] * bool(early)
    return complaints + [f"the routes of {len(lost)} of 20 living PEs were withdrawn or lost as it was refreshed"] * bool(lost)


main(check, 150)
