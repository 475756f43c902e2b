#!/usr/bin/env python3
"""After BGP-LS has been away for five minutes, the first producer that returns has the other's living PEs withdrawn.

Two producers each export one half of the IGP. Their sessions end 3 s apart, and the last costs stay, as promised. 305 s later
they return, 15 s apart, with the same topology. The first table is taken for the whole IGP at once, though half of the routers
are missing: the five minutes of doubt began when the first session ended, and ran out while there was no feed to doubt.

Promise: K11. It takes six minutes. CONTROL=1: the producers are away for 20 s.
"""

from connectors import *
from demotion import announce, connect

TEXT = config(clients='families = ["ipv4", "bgp-ls"]', rest='[igp]\nrouters = ["10.255.0.1"]\ntrack = ["10.255.0.0/24"]\n')
PARTS = {1: range(2, 8), 2: range(8, 14)}
KEYS = {it: route(V4, f"21.{it}.0.0/24") for it in range(2, 14)}


def export(part):
    producer = Producer(f"198.19.8.{part}")
    producer.router(1)
    for it in PARTS[part]:
        producer.router(it), producer.link(1, it)
    producer.end()
    return producer.peer


def check(lab):
    feeds = [export(1), export(2)]
    assert until(lambda: igp(lab)["routers"] == 13, 20)
    source, client = connect("198.19.0.1"), connect("198.19.1.1")
    for router, key in KEYS.items():
        announce(source, [key], loopback(router))
    assert until(lambda: len(client.table) == 12, 10)
    for it in feeds:
        it.hang_up(True)
        time.sleep(3)
    time.sleep(20 if CONTROL else 305)
    assert len(client.table) == 12 and not client.ended
    feeds = [export(1)]
    time.sleep(15)
    held, state = len(client.table), igp(lab)["state"]
    feeds.append(export(2))
    assert until(lambda: len(client.table) == 12 and igp(lab)["state"] == "current", 20)
    print(*lab.log("IGP"), sep="\n")
    return [f"the client lost the routes of {12 - held} of 12 living PEs, and `show igp` said {state}"] * (held < 12)


run(check, TEXT, seconds=420)
