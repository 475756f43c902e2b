#!/usr/bin/env python3
"""The other side of bug 1336. A PE that is also one of its area's two producers dies, and the other producer withdraws all that it had
of it. Once the PE's session has ended, the client must leave it at once, and not wait for a producer to return.

Promises: K9, K10.

SPARE=1: the best BGP-LS paths are the other producer's.
"""

from connectors import *

TEXT = config(clients='families = ["ipv4", "bgp-ls"]', rest='[igp]\nrouters = ["10.255.0.1"]\ntrack = ["10.255.0.0/24"]\n')
KEY = route(V4, "20.0.0.0/24")


def export(number):
    producer = Producer(f"198.19.8.{number}")
    producer.router(1)
    for it in range(2, 9):
        producer.router(it), producer.link(1, it)
    producer.end()
    return producer


def check(lab):
    dead, living = map(export, (2, 1) if ENV("SPARE") == "1" else (1, 2))
    announce(connect("198.19.0.1"), [KEY], loopback(2), 200), announce(connect("198.19.0.2"), [KEY], loopback(3))
    client = connect("198.19.1.1")
    assert until(lambda: igp(lab)["routers"] == 8 and next_hop(client, KEY) == loopback(2), 20)
    time.sleep(2)
    living.withdraw(living.nlri(1, 2), living.prefix(2, f"{loopback(2)}/32"), living.half(1, 2), living.half(2, 1))
    time.sleep(3)
    dead.peer.hang_up(True)
    has_moved = until(lambda: next_hop(client, KEY) == loopback(3), 5)
    say(said(cli(lab, "show", "igp")))
    return ["5 s after the PE's session ended, the client still has its next hop"] * (not has_moved)


run(check, TEXT)
