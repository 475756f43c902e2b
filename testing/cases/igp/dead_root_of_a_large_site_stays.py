#!/usr/bin/env python3
"""Bug 950 in another form. Ten routers in three sites form a ring, and the site of four with the first of `igp.routers` loses power.
The second never takes over, neither after 15 s nor after five minutes. The client keeps a dead next hop until the LSPs age out.

Promises: K7, K9, K11, and docs/igp.md: a root "is passed over 15 s after a larger part of the IGP has dropped its links to them".
Cause: in `Costs::adopt` (outside/costs.rs) the loss is large from the second root too, and `is_disowned`, which is about the first,
then refuses the costs without any limit of time.

By default this stops after 32 s. WHOLE=1 also waits out the five minutes of a large loss. CONTROL=1: the site has three routers.
"""

from connectors import *

TEXT = config(clients='families = ["ipv4", "bgp-ls"]', rest='[igp]\nrouters = ["10.255.0.1", "10.255.0.6"]\ntrack = ["10.255.0.0/24"]\n')
KEY, LAST, PATIENCE = route(V4, "20.0.0.0/24"), 3 if CONTROL else 4, 350 if ENV("WHOLE") == "1" else 32


def check(lab):
    producer = Producer()
    for it in range(1, 11):
        producer.router(it), producer.link(it, it % 10 + 1)
    producer.end()
    assert until(lambda: igp(lab)["state"] == "current", 20)
    dying, living, client = (connect(f"198.19.0.{it}") for it in (1, 2, 3))
    announce(dying, [KEY], loopback(2), 200), announce(living, [KEY], loopback(7))
    assert until(lambda: next_hop(client, KEY) == loopback(2), 10)
    producer.withdraw(producer.half(10, 1), producer.half(LAST + 1, LAST))
    has_moved = until(lambda: next_hop(client, KEY) == loopback(7), PATIENCE)
    say(said(cli(lab, "show", "igp")))
    assert not client.ended and not producer.peer.ended
    return [f"{PATIENCE} s after the root's site died, the client still has its next hop"] * (not has_moved)


run(check, TEXT, seconds=420)
