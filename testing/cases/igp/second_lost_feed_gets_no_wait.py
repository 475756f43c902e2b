#!/usr/bin/env python3
"""One area's producer goes for good. 21 s later another area's producer is reset, and returns after 8 s. Its living PE's routes are withdrawn.

Promises: K11, and docs/igp.md: the costs stay "for 25 s, if more than two routers vanish together with the last peer that exported them".
Cause: `Costs::adopt` (outside/costs.rs) has one `feed_doubted_until` for all sources, which the first loss sets.

CONTROL=1: the first producer stays.
"""

from connectors import *
from demotion import announce, connect

TEXT = config(clients='families = ["ipv4", "bgp-ls"]', rest='[igp]\nrouters = ["10.255.0.1"]\ntrack = ["10.255.0.0/24"]\n')


def export(first, count):
    producer = Producer(f"198.19.8.{first}")
    producer.router(1)
    for it in range(first, first + count):
        producer.router(it), producer.link(1, it)
    producer.end()
    return producer.peer


def check(lab):
    _, first, second, withdrawn = export(100, 30), export(10, 4), export(20, 4), []
    assert until(lambda: igp(lab)["routers"] == 39, 20)
    announce(connect("198.19.0.1"), many(100), loopback(20))
    client = connect("198.19.1.1", seen=lambda _, key, __, found: found or withdrawn.append(key))
    assert until(lambda: len(client.table) == 100, 10)
    if not CONTROL:
        first.hang_up()
    time.sleep(21)
    second.hang_up()
    time.sleep(8)
    export(20, 4)
    time.sleep(4)
    assert len(client.table) == 100 and not client.ended
    return [f"{len(withdrawn)} of 100 routes of a living PE were withdrawn, although its producer was back in 8 s"] * bool(withdrawn)


run(check, TEXT)
