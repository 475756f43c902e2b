#!/usr/bin/env python3
"""An area's producer restarts gracefully, and the costs stay. It returns without the Forwarding State bit, which BGP-LS has no use for,
and begins its table 3 s later. Meanwhile the routes of the area's living PEs are withdrawn, and `show igp` calls the costs current.

Promises: K11 (the last costs stay while a feed is restarting or loading, until its End-of-RIB), K9.
Cause: `review_deferral` (sessions/partition/deferral.rs) counts a session as a producer only once it has a BGP-LS route.

CONTROL=1: the bit is set.
"""

from connectors import *
from demotion import announce, connect

TEXT = config(
    clients='families = ["ipv4", "bgp-ls"]\ngraceful_restart = true', rest='[igp]\nrouters = ["10.255.0.1"]\ntrack = ["10.255.0.0/24"]\n'
)


def export(producer, border, routers):
    producer.router(border)
    for it in routers:
        producer.router(it), producer.link(border, it)
    producer.end()


def check(lab):
    second, withdrawn = Producer("198.19.8.2", restart=120), []
    export(Producer(restart=120), 1, range(2, 12)), export(second, 2, range(20, 24))
    assert until(lambda: igp(lab)["routers"] == 15, 20)
    announce(connect("198.19.0.1"), [route(V4, f"20.0.{it}.0/24") for it in range(100)], loopback(20))
    client = connect("198.19.1.1", seen=lambda _, key, __, found: found or withdrawn.append(key))
    assert until(lambda: len(client.table) == 100, 10)
    second.peer.hang_up(True)
    time.sleep(3)
    assert not withdrawn
    second = Producer("198.19.8.2", restart=120, restarted=True, forwarding=CONTROL)
    time.sleep(3)
    say(said(cli(lab, "show", "igp")))
    export(second, 2, range(20, 24))
    time.sleep(3)
    assert len(client.table) == 100 and not client.ended
    return [f"{len(withdrawn)} of 100 routes of a living PE were withdrawn"] * bool(withdrawn)


run(check, TEXT)
