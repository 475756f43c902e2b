#!/usr/bin/env python3
"""After a cold start one area's producer stays away. In the other area a PE dies, and that area's producer withdraws it.
The client keeps the dead PE for two minutes, although a living exit is as good. Before costs were saved, it moved at once.

Promises: B3, K10, and docs/igp.md, by which the saved costs only "fill the gaps".
Cause: `fill_gaps` (outside/saved_costs.rs) adds the new rows to those in force and never removes one, not even a row
that the returned producer has sent and then withdrawn.

CONTROL=1: both producers return.
"""

from connectors import *

TEXT = config(clients='families = ["ipv4", "bgp-ls"]', rest='[igp]\nrouters = ["10.255.0.1"]\ntrack = ["10.255.0.0/24"]\n')
KEY, NEAR, FAR = route(V4, "20.0.0.0/24"), 2, 3


def area(first):
    producer = Producer(f"198.19.8.{first}")
    producer.router(1)
    for it in range(first, first + 5):
        producer.router(it), producer.link(1, it, 10 * it)
    producer.end()
    return producer


def edges():
    for n in NEAR, FAR:
        announce(connect(f"198.19.0.{n}"), [KEY], loopback(n))
    client = connect("198.19.1.1")
    assert until(lambda: next_hop(client, KEY) == loopback(NEAR), 30)
    return client


def check(lab):
    area(2), area(12)
    client = edges()
    assert until(lambda: igp(lab)["routers"] == 11, 20)
    time.sleep(3)
    lab.fault("crash", "all")
    assert until(lambda: client.ended, 15)
    lab.fault("restart", "all")
    assert settle(lab)
    producer = area(2)
    if CONTROL:
        area(12)
    assert until(lambda: igp(lab)["routers"] == (11 if CONTROL else 6), 20)
    client = edges()
    producer.withdraw(producer.nlri(1, NEAR), producer.prefix(NEAR, f"{loopback(NEAR)}/32"), producer.half(1, NEAR), producer.half(NEAR, 1))
    say("the PE has died")
    has_moved = until(lambda: next_hop(client, KEY) == loopback(FAR), 35)
    say(said(cli(lab, "show", "igp", loopback(NEAR))))
    assert not client.ended
    return ["35 s after its producer withdrew the PE, the client still uses it"] * (not has_moved)


run(check, TEXT)
