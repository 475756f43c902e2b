#!/usr/bin/env python3
"""A small site dies with its producer, and the backbone's two producers withdraw the link to it. The session of one is reset every 20 s,
and is back at once. The wait of 25 s begins again each time, so the client keeps the dead next hop without end.

Promises: K9, K10, and docs/igp.md: the costs stay "for 25 s".
Cause: `Costs::compute` (outside/costs.rs) drops `feed_doubted_until` whenever any producer is loading, since the fix of bug 1117.

CONTROL=1: the session stays.
"""

from connectors import *

TEXT = config(clients='families = ["ipv4", "bgp-ls"]', rest='[igp]\nrouters = ["10.255.0.1"]\ntrack = ["10.255.0.0/24"]\n')
KEY = route(V4, "20.0.0.0/24")


def export(number, border, routers):
    producer = Producer(f"198.19.8.{number}")
    producer.router(border)
    for it in routers:
        producer.router(it), producer.link(border, it)
    producer.end()
    return producer


def check(lab):
    backbone, site = [export(it, 1, range(2, 21)) for it in (1, 2)], export(20, 20, range(21, 25))
    assert until(lambda: igp(lab)["routers"] == 24, 20)
    announce(connect("198.19.0.1"), [KEY], loopback(22), 200), announce(connect("198.19.0.2"), [KEY], loopback(5))
    client = connect("198.19.1.1")
    assert until(lambda: next_hop(client, KEY) == loopback(22), 10)
    site.peer.hang_up(True)
    time.sleep(0.5)
    for it in backbone:
        it.withdraw(it.half(1, 20), it.half(20, 1))
    for _ in range(4):
        if until(lambda: next_hop(client, KEY) == loopback(5), 20):
            return []
        if not CONTROL:
            backbone[0].peer.hang_up(True)
            time.sleep(0.5)
            backbone[0] = export(1, 1, range(2, 20))
    assert not client.ended
    return ["80 s after the site died, the client still has its next hop"]


run(check, TEXT)
