#!/usr/bin/env python3
"""A node is down while a PE joins the IGP and becomes the exit by LOCAL_PREF. Then the cluster loses power, and all nodes return.
The two others have saved the PE's cost. But the client's kept path is replaced by the backup with the lower LOCAL_PREF,
until the producer returns. Before costs were saved, it kept the right path.

Promises: B3, and "A node that comes back with an old or empty disk catches up before it votes or answers".
Cause: `restore` (outside/costs.rs) reads only the computing node's file, which has no age, and `Step::WasUnreachable`
comes before LOCAL_PREF.

CONTROL=1: no node is down beforehand.
"""

from connectors import *

TEXT = config(
    clients='families = ["ipv4", "bgp-ls"]\ngraceful_restart = true',
    rest='[igp]\nrouters = ["10.255.0.1"]\ntrack = ["10.255.0.0/24"]\n',
)
KEY, BACKUP, NEW = route(V4, "20.0.0.0/24"), 2, 3


def edges():
    for n in BACKUP, NEW:
        edge = connect(f"198.19.0.{n}", restart=120)
        announce(edge, [KEY], loopback(n), 100 * n), edge.end_of_rib(V4)
    client = connect("198.19.1.1", restart=120)
    assert until(lambda: next_hop(client, KEY), 60)
    return client


def check(lab):
    producer = Producer()
    producer.router(1), producer.router(BACKUP), producer.link(1, BACKUP), producer.end()
    client = edges()
    assert until(lambda: igp(lab)["routers"] == 2, 20)
    time.sleep(3)
    if not CONTROL:
        lab.fault("crash", number(igp(lab)["computed_by"]))
        time.sleep(4)
    producer.router(NEW), producer.link(1, NEW)
    assert until(lambda: next_hop(client, KEY) == loopback(NEW), 20)
    time.sleep(4)
    lab.fault("crash", "all")
    assert until(lambda: client.ended, 15)
    lab.fault("restart", "all")
    assert settle(lab)
    client = edges()
    is_right = until(lambda: next_hop(client, KEY) == loopback(NEW), 32)
    say(said(cli(lab, "show", "igp", loopback(NEW))), said(cli(lab, "show", "route", "20.0.0.0/24")))
    assert not client.ended
    return ["for 32 s the client has had the path with LOCAL_PREF 200, not that with 300"] * (not is_right)


run(check, TEXT)
