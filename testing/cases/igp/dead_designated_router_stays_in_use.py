#!/usr/bin/env python3
"""Six routers share a LAN, and two of them are producers. One of these, a PE and the LAN's designated router, loses power.
The other at once exports the new pseudonode and withdraws the dead router. When the dead one's session has timed out, the costs
stay for another 25 s, so the client uses the dead PE for over 30 s.

Promises: B3, K9, K10. The living producer has the whole area, so no router has vanished with "the last producer that exported" it.
Cause: `Provenance::of` (outside/losses.rs) learns that two producers share a node only from a link that passes between them.
A router whose only link led to the old pseudonode has none, so `lacks_witness` finds no witness.

CONTROL=1: another router is the designated one.
"""

from connectors import *

TEXT = config(clients='families = ["ipv4", "bgp-ls"]', rest='[igp]\nrouters = ["10.255.0.1"]\ntrack = ["10.255.0.0/24"]\n')
KEY, ROUTERS, LAN = route(V4, "20.0.0.0/24"), range(1, 7), (6 if CONTROL else 2, 1)


def export(number):
    producer = Producer(f"198.19.8.{number}")
    for it in ROUTERS:
        producer.router(it)
    producer.network(LAN, ROUTERS)
    producer.end()
    return producer


def check(lab):
    dead, living = export(2), export(3)
    announce(connect("198.19.0.1"), [KEY], loopback(2), 200), announce(connect("198.19.0.2"), [KEY], loopback(3))
    client = connect("198.19.1.1")
    assert until(lambda: igp(lab)["routers"] == 6 and next_hop(client, KEY) == loopback(2), 20)
    time.sleep(3)
    dead.peer.speaks, died = False, time.monotonic()
    dead.peer.send(message(4))
    if not CONTROL:
        living.network((3, 1), [it for it in ROUTERS if it != 2])
        living.withdraw(living.nlri(1, LAN))
    for it in [2] if CONTROL else ROUTERS:
        living.withdraw(living.half(it, LAN), living.half(LAN, it))
    living.withdraw(living.nlri(1, 2), living.prefix(2, f"{loopback(2)}/32"))
    until(lambda: next_hop(client, KEY) == loopback(3), 15)
    say(said(cli(lab, "show", "igp")))
    until(lambda: next_hop(client, KEY) == loopback(3), 45)
    say(took := time.monotonic() - died)
    assert not client.ended
    return [f"the client used the dead PE for {took:.0f} s, with a hold time of {HOLD_S} s"] * (took > 20)


run(check, TEXT)
