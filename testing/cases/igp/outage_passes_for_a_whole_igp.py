#!/usr/bin/env python3
"""The cluster's own outage counts as a producer's quiet, so half a table is taken for the IGP and living PEs are withdrawn.

A producer has reconnected and sent 30 of its 40 routers when the network between the nodes fails for 12 s. Hold times are
the default 90 s, so all sessions go on. The producer writes the rest and End-of-RIB 0.2 s into the outage. When the network is
back, the 30 are published before TCP has delivered the rest, and clients are sent withdrawals for the other ten.

Promises: K11 (the last costs stay while the feed is loading, also through node failures) and G1.

CONTROL=1: the outage lasts 5 s.
"""

import os
import time

from common import config, run
from connectors import Producer, igp, loopback, until
from demotion import announce, connect
from speakers import V4, route, settle

CONTROL = os.environ.get("CONTROL") == "1"
TEXT = config(clients='families = ["ipv4", "bgp-ls"]', rest='[igp]\nrouters = ["10.255.0.1"]\ntrack = ["10.255.0.0/16"]\n')


def send(producer, routers):
    for n in routers:
        producer.router(n)
        if n > 1:
            producer.link(1, n)


def check(lab):
    withdrawn = []
    source = connect("198.19.0.1", hold=90)
    client = connect("198.19.0.2", hold=90, seen=lambda _, key, __, path: path or withdrawn.append(key))
    for n in range(1, 41):
        announce(source, [route(V4, f"20.0.{n}.0/24")], loopback(n))
    producer = Producer(hold=90)
    send(producer, range(1, 41))
    producer.end()
    assert until(lambda: igp(lab)["routers"] == 40 and len(client.table) == 40, 30) and settle(lab)
    producer.peer.hang_up(True)
    time.sleep(2)
    producer = Producer(hold=90)
    send(producer, range(1, 31))
    time.sleep(0.7)
    lab.fault("lose", 100, "all", "port=nodes")
    time.sleep(0.2)
    send(producer, range(31, 41))
    producer.end()
    time.sleep(5 if CONTROL else 12)
    assert not withdrawn
    lab.fault("heal")
    assert until(producer.peer.acknowledged, 40)
    time.sleep(3)
    assert until(lambda: len(client.table) == 40, 30) and not any(it.ended for it in (source, client, producer.peer))
    return [f"the client was sent withdrawals for {len(withdrawn)} living PEs"] * bool(withdrawn)


run(check, TEXT.replace("hold_time = 9\n", ""))
