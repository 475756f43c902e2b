#!/usr/bin/env python3
"""When a link to a cut-off site comes back, the living root is taken for dead, and the routes of its whole site are withdrawn.

Two sites have four routers each, and `routers` names one in each. The link between them is down, so only the first site's PEs
are in use. It is repaired. The first site's end reports it, and the other end 3 s later (OSPF's MinLSInterval is 5 s).
In between, the one-way link counts as proof that the first site has died. The root moves to the second site, and clients lose
every route of the first, whose routers were alive and reached throughout. Nothing was ever withdrawn from the IGP.

Promises: K7, K8 (a link counts only if both ends report it), K9. CONTROL=1: the second site's end reports first.
"""

from connectors import *
from demotion import announce, connect

TEXT = config(
    clients='families = ["ipv4", "bgp-ls"]', rest='[igp]\nrouters = ["10.255.0.1", "10.255.0.5"]\ntrack = ["10.255.0.0/24"]\n'
)
KEYS = {it: route(V4, f"21.{it}.0.0/24") for it in range(1, 9)}


def check(lab):
    producer = Producer()
    for it in KEYS:
        producer.router(it)
        if it % 4:
            producer.link(it, it + 1)
    producer.end()
    assert until(lambda: igp(lab)["state"] == "current", 20)
    lost = set()
    source = connect("198.19.0.1")
    client = connect("198.19.1.1", seen=lambda _, key, __, found: found or lost.add(key))
    for router, key in KEYS.items():
        announce(source, [key], loopback(router))
    assert until(lambda: set(client.table) == {KEYS[it] for it in range(1, 5)}, 10)
    lost.clear()
    for ends in [(5, 4), (4, 5)] if CONTROL else [(4, 5), (5, 4)]:
        producer.announce(producer.half(*ends), producer.metric(10))
        time.sleep(3)
        say(said(cli(lab, "show", "igp", loopback(2))))
    assert until(lambda: len(client.table) == 8, 10)
    return [f"the client was sent withdrawals for the living routers {[n for n, key in KEYS.items() if key in lost]}"] * bool(lost)


run(check, TEXT)
