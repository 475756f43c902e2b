#!/usr/bin/env python3
"""A dead PE is used again if a BGP-LS session with graceful restart ends within 5 s of its death.

A tracked PE dies, and the client moves to another. Two seconds later the producer's session ends, and its routes are kept as stale.
The last costs should stay. Instead those from before the death are published again, and the client goes back to the dead PE.

TWO=1 is the same with a single fault: the first producer stays up, and the session that ends is that of the dead PE itself,
which exported the area behind it. GRACEFUL=0 has no graceful restart, and passes.

Promises: K11 (the last costs stay), K9, B4. CONTROL=1: the session ends 7 s after the death.
"""

from connectors import *

TEXT = config(
    clients='families = ["ipv4", "bgp-ls"]\ngraceful_restart = true', rest='[igp]\nrouters = ["10.255.0.1"]\ntrack = ["10.255.0.0/24"]\n'
)
KEY = route(V4, "20.0.0.0/24")


def check(lab):
    restart = None if ENV("GRACEFUL") == "0" else 120
    producer = lost = Producer(restart=restart)
    producer.router(1)
    for it in range(2, 9):
        producer.router(it), producer.link(1, it, it)
    producer.end()
    if ENV("TWO") == "1":
        lost = Producer("198.19.8.2", restart=restart)
        lost.router(20), lost.link(2, 20), lost.end()
    assert until(lambda: igp(lab)["state"] == "current", 20)
    a, b, client = (connect(f"198.19.0.{it}") for it in (1, 2, 3))
    announce(a, [KEY], loopback(2)), announce(b, [KEY], loopback(3))
    assert until(lambda: next_hop(client, KEY) == loopback(2), 10)
    time.sleep(3)
    producer.withdraw(producer.half(1, 2))
    assert until(lambda: next_hop(client, KEY) == loopback(3), 10)
    time.sleep(7 if CONTROL else 2)
    lost.peer.hang_up(True)
    time.sleep(32)
    say(said(cli(lab, "show", "igp", loopback(2))))
    assert not client.ended
    return ["32 s after the producer's session ended, the client is back on the dead PE"] * (next_hop(client, KEY) == loopback(2))


run(check, TEXT)
