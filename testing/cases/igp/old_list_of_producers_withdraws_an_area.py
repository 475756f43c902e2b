#!/usr/bin/env python3
"""After a cold start, one node's old list of BGP-LS producers makes a client lose the routes of living PEs.

A node is down while a second area and its producer join. Then the cluster loses power, and all nodes return, two of them with the
newer list and costs. The PEs and the first producer return at once, and the second is late. The first area is taken for the
whole IGP, so the second's next hop counts as unreachable, and a client without graceful restart has no route to it meanwhile.

Promises: igp.md ("every next hop counts as reachable until those peers or all the routers are back"), G1, and "A node that comes back
with an old or empty disk catches up before it votes or answers". Bugs 1250 and 1503 are listed as mended.
Cause: `run` (stratus/src/outside/costs.rs) takes `expected` from the computing node's own file, but the costs from the newest of all.

CONTROL=1: no node is down beforehand.
"""

import itertools
import time

from common import config, run
from connectors import Producer, igp, loopback, next_hop, until
from demotion import announce, connect
from operating import CONTROL, cli, said
from speakers import V4, number, route, say, settle

TEXT = config('families = ["ipv4", "bgp-ls"]\ngraceful_restart = true', rest='[igp]\nrouters = ["10.255.0.1"]\ntrack = ["10.255.0.0/24"]\n')
NEAR, FAR = route(V4, "20.0.2.0/24"), route(V4, "20.0.4.0/24")


def area(address, *routers):
    producer = Producer(address)
    for it in routers:
        producer.router(it)
    for link in itertools.pairwise(routers):
        producer.link(*link)
    producer.end()


def edges():
    for n, key in (2, NEAR), (4, FAR):
        edge = connect(f"198.19.0.{n}", restart=120)
        announce(edge, [key], loopback(n)), edge.end_of_rib(V4)
    return connect("198.19.1.1")


def check(lab):
    area("198.19.8.1", 1, 2)
    client = edges()
    assert until(lambda: igp(lab)["routers"] == 2, 20)
    time.sleep(3)
    if not CONTROL:
        lab.fault("crash", number(igp(lab)["computed_by"]))
        time.sleep(4)
    area("198.19.8.2", 2, 3, 4)
    assert until(lambda: next_hop(client, FAR), 20)
    time.sleep(4)
    lab.fault("crash", "all")
    assert until(lambda: client.ended, 15)
    lab.fault("restart", "all")
    assert settle(lab)
    client = edges()
    area("198.19.8.1", 1, 2)
    time.sleep(10)
    say(said(cli(lab, "show", "igp", loopback(4))))
    lacks = not until(lambda: next_hop(client, FAR), 1)
    assert next_hop(client, NEAR) and not client.ended
    return ["the route of a living PE has been withdrawn as unreachable, although its area's producer has only had 10 s to return"] * lacks


run(check, TEXT)
