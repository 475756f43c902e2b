#!/usr/bin/env python3
"""Bug 1250 in another form. After a loss of power the producers of two areas return after 17 s and 25 s. A client with graceful restart
has the paths that it kept, by the nearest exit in the second area, replaced by those of a far exit, and then put back.

Promises: K11, and docs/igp.md: "After a cluster restart, peers with graceful restart also wait for the learned costs".
Cause: `Deferral::review` (node/src/deciding/deferral/mod.rs) lets routes go after 15 s, with no costs or with partial ones.
Under those, `Reach::cost` (rib/src/roas_and_costs/costs.rs) ranks the missing area's next hops last.

CONTROL=1: the producers return after 2 s and 10 s.
"""

from connectors import *

TEXT = config(clients='families = ["ipv4", "bgp-ls"]\ngraceful_restart = true', rest='[igp]\nrouters = ["10.255.0.1"]\n')
KEYS, FAR, NEAR = many(100), 3, 13


def area(router):
    producer = Producer(f"198.19.8.{router}", restart=120)
    producer.router(1), producer.router(router), producer.link(1, router, 10 if router == NEAR else 1000)
    producer.end()


def edges(**options):
    for n in FAR, NEAR:
        edge = connect(f"198.19.0.{n}", restart=120)
        announce(edge, KEYS, loopback(n)), edge.end_of_rib(V4)
    return connect("198.19.1.1", restart=120, **options)


def check(lab):
    is_right = lambda: client.ends_of_rib and all(next_hop(client, it) == loopback(NEAR) for it in KEYS)
    area(FAR), area(NEAR)
    client, sent = edges(), {}
    assert until(is_right, 30)
    time.sleep(2)
    lab.fault("crash", "all")
    assert until(lambda: client.ended, 15)
    lab.fault("restart", "all")
    assert settle(lab)
    client = edges(seen=lambda _, key, __, found: found and sent.update({found[3][-1]: time.monotonic()}))
    time.sleep(2 if CONTROL else 17)
    area(FAR)
    time.sleep(8)
    area(NEAR)
    assert until(is_right, 20) and not client.ended
    return [f"the client's kept paths were replaced by the far exit's for {sent[NEAR] - sent[FAR]:.0f} s"] if FAR in sent else []


run(check, TEXT)
