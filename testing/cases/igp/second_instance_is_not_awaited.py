#!/usr/bin/env python3
"""A location's routers are in a second IGP instance. After a loss of power that instance's producer returns 20 s after the core's.
A client with graceful restart has its kept paths replaced by the far exit's, although the costs were saved.

Promises: K11, and docs/igp.md: the saved costs fill the gaps "until those peers or all the routers are back".
Cause: `review_expected` (outside/costs.rs) counts only the routers that the root of `[igp]` reaches. The core alone passes for
all, and its costs replace the saved ones, on disk too. `review_departed` counts in the same way (HOW=session).

HOW=session: no loss of power. The producer's session is down for 5 s. CONTROL=1: the region is in the core's instance.
"""

from connectors import *

TEXT = config(
    clients='families = ["ipv4", "bgp-ls"]\nlocation = "region"\ngraceful_restart = true',
    rest='[igp]\nrouters = ["10.255.0.1"]\n[igp.location.region]\nrouters = ["10.255.0.11"]\n',
)
KEY, FAR, NEAR = route(V4, "20.0.0.0/24"), 12, 13
CORE, REGION = [(1, it, 10) for it in range(2, 10)], [(11, 2, 10), (11, FAR, 100), (11, NEAR, 10)]


def export(links):
    producer = Producer(f"198.19.8.{links[0][0]}", instance=2 * (links is REGION and not CONTROL))
    for a, b, metric in links:
        producer.router(a), producer.router(b), producer.link(a, b, metric)
    producer.end()
    return producer


def edges(sent):
    for n in FAR, NEAR:
        edge = connect(f"198.19.0.{n}", restart=120)
        announce(edge, [KEY], loopback(n)), edge.end_of_rib(V4)
    return connect("198.19.1.1", restart=120, seen=lambda _, key, __, found: found and sent.update({found[3][-1]: time.monotonic()}))


def check(lab):
    is_right = lambda: client.ends_of_rib and next_hop(client, KEY) == loopback(NEAR)
    _, region, sent = export(CORE), export(REGION), {}
    client = edges(sent)
    assert until(is_right, 30)
    time.sleep(3)
    sent.clear()
    if ENV("HOW") == "session":
        region.peer.hang_up(True)
        time.sleep(5)
    else:
        lab.fault("crash", "all")
        assert until(lambda: client.ended, 15)
        lab.fault("restart", "all")
        assert settle(lab)
        export(CORE)
        client = edges(sent)
        time.sleep(20)
    say(said(cli(lab, "show", "igp")))
    export(REGION)
    assert until(is_right, 20) and not client.ended
    return [f"the client's path was replaced by the far exit's for {sent[NEAR] - sent[FAR]:.0f} s"] if FAR in sent else []


run(check, TEXT)
