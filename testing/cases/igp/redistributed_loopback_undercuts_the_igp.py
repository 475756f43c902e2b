#!/usr/bin/env python3
"""An external copy of a PE's loopback sets its cost, although OSPF never uses that while the intra-area route exists.

In one OSPF area the root has a link of 100 to PE 2, one of 50 to PE 3, and one of 10 to router 4. Router 4 begins to redistribute
PE 2's loopback (a floating static route, or a second IGP), as type 2 with the usual metric of 20. Every router still reaches PE 2 at 100
(RFC 2328 section 16.4). Stratus gives it the cost 30, and moves the client from the nearest exit to the farthest (P3, R9, K5).

CONTROL=1 redistributes another address."""

import struct
import time

from common import config, nlri
from connectors import (
    CONTROL,
    OSPF,
    Producer,
    announce,
    connect,
    igp,
    loopback,
    next_hop,
    tlv,
    until,
)
from speakers import V4, route, run_lab

KEY = route(V4, "203.0.113.0/24")
INTRA_AREA, EXTERNAL_2 = b"\1", b"\4"


def check(lab):
    producer, client = Producer(protocol=OSPF), connect("198.19.1.1")

    def prefix(router, kind, host, metric):
        producer.announce(producer.nlri(3, router, tlv(264, kind) + tlv(265, nlri(loopback(host) + "/32"))), tlv(1155, struct.pack("!I", metric)))

    for n in (1, 2, 3, 4):
        producer.announce(producer.nlri(1, n), tlv(1024, b"\0"))
        prefix(n, INTRA_AREA, n, 0)
    for far, metric in (2, 100), (3, 50), (4, 10):
        producer.link(1, far, metric)
    producer.end()
    edges = [connect(f"198.19.0.{n}") for n in (2, 3)]
    for n, it in enumerate(edges, 2):
        announce(it, [KEY], loopback(n))
    assert until(lambda: igp(lab)["routers"] == 4 and next_hop(client, KEY) == loopback(3), 20)
    prefix(4, EXTERNAL_2, 99 if CONTROL else 2, 20)
    time.sleep(4)
    if until(lambda: next_hop(client, KEY) == loopback(3), 27):
        return []
    return [f"the client is sent {next_hop(client, KEY)}, which is at 100, and not the PE at 50: {igp(lab, loopback(2))}"]


run_lab(check, config('families = ["ipv4", "bgp-ls"]', rest='[igp]\nrouters = ["10.255.0.1"]\ntrack = ["10.255.0.0/24"]\n'), seconds=90)
