#!/usr/bin/env python3
"""Both exits of a prefix leave the BGP-LS table: first a living one, whose area's feed is withdrawn, and then the preferred one, which has died."""

from connectors import *

TEXT = config(clients='families = ["ipv4", "bgp-ls"]', rest='[igp]\nrouters = ["10.255.0.1"]\ntrack = ["10.255.0.0/24"]\n')
KEY = route(V4, "20.0.0.0/24")


def check(lab):
    producer = Producer()
    producer.router(1)
    for it in range(2, 12):
        producer.router(it), producer.link(1, it)
    producer.end()
    dead = connect("198.19.0.1")
    announce(dead, [KEY], loopback(2), 200), announce(connect("198.19.0.2"), [KEY], loopback(3))
    client = connect("198.19.1.1")
    assert until(lambda: igp(lab)["routers"] == 11 and next_hop(client, KEY) == loopback(2), 20)
    for it in 3, 2:
        time.sleep(2)
        producer.withdraw(producer.nlri(1, it), producer.prefix(it, f"{loopback(it)}/32"), producer.half(1, it), producer.half(it, 1))
    time.sleep(3)
    say("with both gone from the feed:", next_hop(client, KEY))
    dead.hang_up(True)
    time.sleep(2)
    say("once the dead one's session has ended:", next_hop(client, KEY))
    return ["the client lacks the living exit"] * (next_hop(client, KEY) != loopback(3))


run(check, TEXT)
