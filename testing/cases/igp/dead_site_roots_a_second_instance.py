#!/usr/bin/env python3
"""A location has two `routers` in a second IGP instance. The first dies together with a neighbour, and the rest drops its links to them.
The location stays rooted in the dead site, so its client gets the far exit for as long as the dead routers' records last.

Promises: B3, K7, and docs/igp.md: "One that dies together with its neighbours is passed over 15 s after a larger part of the IGP
has dropped its links to them".
Cause: `root_in_other_instance` (outside/topology/root.rs) takes the first that reaches another router. `is_root_disowned` is asked
only for the root of `[igp]`.

CONTROL=1: the region is in the core's instance.
"""

from connectors import *

TEXT = config(
    clients='families = ["ipv4", "bgp-ls"]\nlocation = "region"',
    rest='[igp]\nrouters = ["10.255.0.1"]\n[igp.location.region]\nrouters = ["10.255.0.11", "10.255.0.15"]\n',
)
KEY, FAR, NEAR = route(V4, "20.0.0.0/24"), 12, 13
CORE, REGION = [(1, 2, 10), (1, 3, 10)], [(11, 14, 1), (11, 15, 1), (15, 2, 10), (15, FAR, 100), (15, NEAR, 10)]


def check(lab):
    core, region = Producer(), Producer("198.19.8.2", instance=0 if CONTROL else 2)
    for producer, links in (core, CORE), (region, REGION):
        for a, b, metric in links:
            producer.router(a), producer.router(b), producer.link(a, b, metric)
        producer.end()
    for n in FAR, NEAR:
        announce(connect(f"198.19.0.{n}"), [KEY], loopback(n))
    client = connect("198.19.1.1")
    assert until(lambda: igp(lab)["state"] == "current" and next_hop(client, KEY) == loopback(NEAR), 20)
    time.sleep(2)
    region.withdraw(region.half(15, 11))
    time.sleep(35)
    say(said(cli(lab, "show", "igp", loopback(NEAR))))
    return ["35 s after the site died, the client has the exit at cost 100, not that at 10"] * (next_hop(client, KEY) != loopback(NEAR))


run(check, TEXT)
