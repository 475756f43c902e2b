#!/usr/bin/env python3
"""A link that is drained with IS-IS's highest metric keeps carrying IPv4 in Stratus's costs, if it is also in the IPv6 topology.

The root has a link of 10 to PE 2 and one of 50 to PE 3, and the PEs have one of 100. Each link is in the default topology and
in the IPv6 one (RFC 5120). The first link gets 16,777,215 in the default topology. IPv4 now reaches PE 2 at 150, so the client
should be sent PE 3. It keeps PE 2, and `show igp` gives the cost 10. docs/igp.md: a link's cost is its metric in the default topology.

CONTROL=1 drains the link with 16,777,214."""

import time

from connectors import (
    CONTROL,
    Producer,
    announce,
    config,
    connect,
    igp,
    loopback,
    next_hop,
    tlv,
    until,
)
from speakers import V4, route, run_lab

KEY = route(V4, "203.0.113.0/24")


def check(lab):
    producer, client = Producer(), connect("198.19.1.1")
    for n in (1, 2, 3):
        producer.router(n)
    for a, b, metric in (1, 2, 10), (1, 3, 50), (2, 3, 100):
        producer.link(a, b, metric)
        for near, far in (a, b), (b, a):
            producer.announce(producer.nlri(2, near, tlv(257, producer.name(far)) + tlv(263, b"\0\2")), producer.metric(metric))
    producer.end()
    edges = [connect(f"198.19.0.{n}") for n in (2, 3)]
    for n, it in enumerate(edges, 2):
        announce(it, [KEY], loopback(n))
    assert until(lambda: igp(lab)["routers"] == 3 and next_hop(client, KEY) == loopback(2), 20)
    time.sleep(1)
    producer.link(1, 2, 0xFFFFFE if CONTROL else 0xFFFFFF)
    if until(lambda: next_hop(client, KEY) == loopback(3), 32):
        return []
    return [f"32 s after the link was drained, the client is still sent {next_hop(client, KEY)}: {igp(lab, loopback(2))}"]


run_lab(check, config('families = ["ipv4", "bgp-ls"]', rest='[igp]\nrouters = ["10.255.0.1"]\ntrack = ["10.255.0.0/24"]\n'), seconds=90)
