#!/usr/bin/env python3
"""After a cluster restart, a second producer that sends no End-of-RIB keeps End-of-RIB from all clients while the IGP is busy.

Two producers export the same IGP. The first has graceful restart, and all best paths. The second has none, and sends no End-of-RIB.
One metric changes every 5 s. After a loss of power all peers return at once, and `show igp` says `current` within seconds. Yet
a graceful-restart client gets no End-of-RIB, and so keeps its stale routes, until `deferral_time` is over.

Promises: H8, B3. CONTROL=1: no metric changes.
"""

from connectors import *

TEXT = config(
    clients='families = ["ipv4", "bgp-ls"]\ngraceful_restart = true', rest='[igp]\nrouters = ["10.255.0.9"]\ntrack = ["10.255.0.0/24"]\n'
)


def peers():
    producers = [Producer("198.19.8.1", restart=120), Producer("198.19.8.2")]
    for it in producers:
        it.router(9), it.router(1), it.link(9, 1)
    producers[0].end()
    source, client = connect("198.19.0.1", restart=120), connect("198.19.1.1", restart=120)
    announce(source, many(100), loopback(1)), source.end_of_rib(V4), client.end_of_rib(V4)
    return producers, source, client


def check(lab):
    producers, source, client = peers()
    assert until(lambda: igp(lab)["state"] == "current" and len(client.table) == 100, 30)
    time.sleep(12)
    lab.fault("kill", "all")
    for it in source, client, *(it.peer for it in producers):
        it.hang_up(True)
    lab.fault("restart", "all")
    assert settle(lab)
    producers, source, client = peers()
    began = time.monotonic()
    for metric in range(11, 23):
        if until(lambda: client.ends_of_rib, 5):
            say(f"End-of-RIB after {time.monotonic() - began:.1f} s")
            return []
        for it in producers * (not CONTROL):
            it.link(9, 1, metric)
    assert not client.ended
    return [f"after 60 s the client has {len(client.table)} routes and no End-of-RIB, and `show igp` says {igp(lab)['state']}"]


run(check, TEXT)
