#!/usr/bin/env python3
"""A change of the producers' `families` resets their sessions together, and the costs stay, as they should. Four areas have two producers
each, which return within 8 s. Once three areas are back, the routes of the fourth's living PEs are withdrawn from the client.

Promises: K11 (a partial topology is not used) and K9.
Cause: `Costs::compute` (outside/costs.rs) ends the freeze as soon as the producers so far are whole, and under a third of the routers is missing.
Bug 1117 is about sessions that end in turn. Here no router can have been seen to die.

CONTROL=1: all return at once.
"""

from connectors import *
from demotion import announce, connect

TEXT = config(rest="""[igp]
routers = ["10.255.0.1"]
track = ["10.255.0.0/24"]
[group.producers]
role = "client"
families = ["bgp-ls"]
[[peer]]
address = "198.19.8.0/24"
group = "producers"
""")
AREAS = (10, 20, 30, 40)


def export(area):
    pair = [Producer(f"198.19.8.{area + it}") for it in (1, 2)]
    for producer in pair:
        producer.router(1)
        for it in range(area, area + 5):
            producer.router(it), producer.link(1, it)
        producer.end()
    return pair


def check(lab):
    producers, withdrawn = [it for area in AREAS for it in export(area)], []
    for area in AREAS:
        announce(connect(f"198.19.0.{area}"), [route(V4, f"20.{area}.{it}.0/24") for it in range(100)], loopback(area))
    assert until(lambda: igp(lab)["routers"] == 21, 20)
    time.sleep(2)
    client = connect("198.19.1.1", seen=lambda _, key, __, found: found or withdrawn.append(key))
    assert until(lambda: len(client.table) == 400, 10)
    say(apply(lab, edited(lab, lambda it: it.replace('["bgp-ls"]', '["bgp-ls", "ipv4-sr-policy"]'))))
    assert until(lambda: all(it.peer.ended for it in producers), 10)
    time.sleep(2)
    assert not withdrawn
    for area in AREAS:
        export(area)
        time.sleep(0 if CONTROL else 2.5)
    time.sleep(3)
    assert len(client.table) == 400 and not client.ended
    return [f"{len(withdrawn)} of 400 routes of living PEs were withdrawn"] * bool(withdrawn)


run(check, TEXT)
