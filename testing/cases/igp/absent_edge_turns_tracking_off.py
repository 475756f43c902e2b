#!/usr/bin/env python3
"""A PE is dead after a loss of power. The only producer is back with its whole table, which shows that. Yet a route by the dead next hop,
from another speaker, beats a living one for all of `deferral_time`, because the PE's group allows BGP-LS, which the PE has never spoken.

Promises: K9, B3.
Cause: `Deciding::awaits_producer` (node/src/deciding/mod.rs), the fix of bug 1250, goes by the group's `families`, and not by what a peer had sent.

CONTROL=1: the PE's group has no BGP-LS.
"""

from connectors import *

APART = '[group.edges]\nrole = "client"\n[[peer]]\naddress = "198.19.0.3"\ngroup = "edges"\n'
IGP = '[igp]\nrouters = ["10.255.0.1"]\ntrack = ["10.255.0.0/24"]\n'
TEXT = config(clients='families = ["ipv4", "bgp-ls"]\ngraceful_restart = true', rest=IGP + APART * CONTROL)
KEY = route(V4, "20.0.0.0/24")


def come(routers):
    producer = Producer()
    producer.router(1)
    for it in routers:
        producer.router(it), producer.link(1, it)
    producer.end()
    for address, router, preference in ("198.19.0.9", 3, 200), ("198.19.0.4", 4, 100):
        source = connect(address)
        announce(source, [KEY], loopback(router), preference), source.end_of_rib(V4)
    return connect("198.19.1.1")


def check(lab):
    client, edge = come([2, 3, 4, 5]), connect("198.19.0.3")
    announce(edge, [route(V4, "21.0.0.0/24")], loopback(3)), edge.end_of_rib(V4)
    assert until(lambda: igp(lab)["routers"] == 5 and len(client.table) == 2, 20)
    time.sleep(2)
    lab.fault("crash", "all")
    assert until(lambda: client.ended, 15)
    lab.fault("restart", "all")
    assert settle(lab)
    client = come([2, 4, 5])
    assert until(lambda: igp(lab)["routers"] == 4, 20)
    since = time.monotonic()
    until(lambda: next_hop(client, KEY) == loopback(4), 220 if ENV("WHOLE") == "1" else 35)
    waited = time.monotonic() - since
    say(said(cli(lab, "show", "igp", loopback(3))))
    assert not client.ended
    return [f"{waited:.0f} s after the whole IGP was learned, the client still had a dead next hop"] * (waited > 30)


run(check, TEXT)
