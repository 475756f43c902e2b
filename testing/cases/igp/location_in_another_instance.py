#!/usr/bin/env python3
"""A location's routers are in a second IGP instance, which a producer exports whole. Its clients are sent the exit at cost 100, not that at 10.

Promises: K7 and R9. docs/igp.md says that the first of `routers` "that reaches another router is the root of the shortest-path tree".
Cause: `Topology::costs` (outside/topology/mod.rs) takes only a root that the root of `[igp]` reaches, and drops all prefixes beyond that.

CONTROL=1: the region is in the core's instance, and linked to it.
"""

from connectors import *

TEXT = config(
    clients='families = ["ipv4", "bgp-ls"]\nlocation = "region"',
    rest='[igp]\nrouters = ["10.255.0.1"]\n[igp.location.region]\nrouters = ["10.255.0.11"]\n',
)
KEY, NEAR, FAR = route(V4, "20.0.0.0/24"), loopback(12), loopback(13)


def check(lab):
    core, region = Producer(), Producer("198.19.8.2", instance=0 if CONTROL else 2)
    for producer, links in ((core, [(1, 2, 10), (1, 3, 10)]), (region, [(11, 2, 10), (11, 12, 10), (11, 13, 100)])):
        for a, b, metric in links:
            producer.router(a), producer.router(b), producer.link(a, b, metric)
        producer.end()
    far, near, client = (connect(f"198.19.0.{it}") for it in (1, 2, 3))
    announce(far, [KEY], FAR), announce(near, [KEY], NEAR)
    assert until(lambda: igp(lab)["state"] == "current" and next_hop(client, KEY), 20)
    is_right = until(lambda: next_hop(client, KEY) == NEAR, 32)
    say(said(cli(lab, "show", "igp", NEAR)))
    return ["after 32 s the location's client has the exit at cost 100, not that at 10"] * (not is_right)


run(check, TEXT)
