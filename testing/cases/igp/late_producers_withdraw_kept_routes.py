#!/usr/bin/env python3
"""Bug 931 in another form. After a loss of power the PEs and a client with graceful restart return at once, and the producers of two
areas after 17 s and 25 s. The client is sent its whole table, and then withdrawals of all routes of the second area's living PE.

Promises: K11 (no partial topology), H7, and docs/igp.md: "After a cluster restart, peers with graceful restart also wait for the learned costs".
Cause: bug 931's fix holds back only End-of-RIB, and since bug 937's routes flow after 15 s. `Costs::compute` (outside/costs.rs)
publishes the first producer's part, although the restart still awaits the other.

PLAIN=1: the client has no graceful restart, and the producers return after 2 s and 10 s. CONTROL=1: both return after 17 s.
"""

from connectors import *
from demotion import announce, connect

TEXT = config(
    clients='families = ["ipv4", "bgp-ls"]\ngraceful_restart = true', rest='[igp]\nrouters = ["10.255.0.1"]\ntrack = ["10.255.0.0/24"]\n'
)
PLAIN = ENV("PLAIN") == "1"


def area(address, border, routers):
    producer = Producer(address, restart=120)
    producer.router(border)
    for it in routers:
        producer.router(it), producer.link(border, it)
    producer.end()


def edges(**options):
    for n in (3, 13):
        edge = connect(f"198.19.0.{n}", restart=120)
        announce(edge, [route(V4, f"20.{n}.{it}.0/24") for it in range(100)], loopback(n))
        edge.end_of_rib(V4)
    return connect("198.19.1.1", restart=None if PLAIN else 120, **options)


def check(lab):
    area("198.19.8.1", 1, range(2, 6)), area("198.19.8.2", 2, range(12, 16))
    client, withdrawn = edges(), []
    assert until(lambda: igp(lab)["routers"] == 9 and len(client.table) == 200, 20)
    time.sleep(2)
    lab.fault("crash", "all")
    assert until(lambda: client.ended, 15)
    lab.fault("restart", "all")
    assert settle(lab)
    client = edges(seen=lambda _, key, __, found: found or withdrawn.append(key))
    time.sleep(2 if PLAIN else 17)
    area("198.19.8.1", 1, range(2, 6))
    time.sleep(0 if CONTROL else 8)
    say(f"the client has {len(client.table)} routes", said(cli(lab, "show", "igp")), said(cli(lab, "show", "cluster")))
    area("198.19.8.2", 2, range(12, 16))
    assert until(lambda: client.ends_of_rib and len(client.table) == 200, 20) and not client.ended
    return [f"{len(withdrawn)} of 200 routes of living PEs were withdrawn"] * bool(withdrawn)


run(check, TEXT)
