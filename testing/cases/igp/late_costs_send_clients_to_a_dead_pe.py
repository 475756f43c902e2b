#!/usr/bin/env python3
"""After a loss of power, a client with graceful restart has the good path that it kept replaced by one whose tracked next hop is unreachable.

All peers return at once. The producer has no graceful restart and sends no End-of-RIB. The restart takes its table for whole after 5 s
and lets the routes go, but the costs come only after 10 s.

Promises: K9, and docs/igp.md: "After a cluster restart, peers with graceful restart also wait for the learned costs".
Cause: in the first vote, `Deferral::review` (deciding/deferral/mod.rs) awaits the costs only of producers that have sent End-of-RIB.

LATE=1: the producer sends End-of-RIB, but returns after 50 s, so the limit of 15 s does the same. CONTROL=1: it sends End-of-RIB.
"""

from connectors import *

TEXT = config(
    clients='families = ["ipv4", "bgp-ls"]\ngraceful_restart = true', rest='[igp]\nrouters = ["10.255.0.1"]\ntrack = ["10.255.0.0/24"]\n'
)
KEY, LIVING, DEAD = route(V4, "20.0.0.0/24"), loopback(3), loopback(9)
LATE = ENV("LATE") == "1"


def come(delay, **options):
    for n, hop, preference in ((1, LIVING, 100), (2, DEAD, 200)):
        source = connect(f"198.19.0.{n}", restart=120)
        announce(source, [KEY], hop, preference)
        source.end_of_rib(V4)
    client = connect("198.19.1.1", restart=120, **options)
    time.sleep(delay)
    producer = Producer()
    producer.router(1)
    for it in range(2, 6):
        producer.router(it), producer.link(1, it)
    if LATE or CONTROL:
        producer.end()
    return client


def check(lab):
    client, sent = come(0), {}
    assert until(lambda: igp(lab)["state"] == "current" and next_hop(client, KEY) == LIVING, 25)
    time.sleep(2)
    lab.fault("crash", "all")
    assert until(lambda: client.ended, 15)
    lab.fault("restart", "all")
    assert settle(lab)
    note = lambda _, key, __, found: found and sent.update({socket.inet_ntoa(found[3][-4:]): time.monotonic()})
    client = come(50 * LATE, seen=note)
    assert until(lambda: client.ends_of_rib and next_hop(client, KEY) == LIVING, 30) and not client.ended
    return [f"the client was on the unreachable next hop for {sent[LIVING] - sent[DEAD]:.0f} s"] if DEAD in sent else []


run(check, TEXT)
