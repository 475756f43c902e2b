#!/usr/bin/env python3
"""One living router's Node NLRI is withdrawn, and nothing else of it. Another router leaves and returns every 20 s. A third, a PE, dies.
The costs stay for as long as the second flaps, and the client keeps the dead PE.

Promises: K9, K10, and docs/igp.md: the costs stay "for 25 s, if routers lose their Node NLRI and are still reached".
Cause: `review_torn` (outside/costs.rs) starts the 25 s again whenever fewer described routers are reached than in the last read,
also if those have left the IGP in the ordinary way.

CONTROL=1: the Node NLRI stays.
"""

from connectors import *

TEXT = config(clients='families = ["ipv4", "bgp-ls"]', rest='[igp]\nrouters = ["10.255.0.1"]\ntrack = ["10.255.0.0/24"]\n')
KEY = route(V4, "20.0.0.0/24")


def check(lab):
    producer = Producer()
    producer.router(1)
    for it in range(2, 13):
        producer.router(it), producer.link(1, it)
    producer.end()
    announce(connect("198.19.0.1"), [KEY], loopback(2), 200), announce(connect("198.19.0.2"), [KEY], loopback(3))
    client = connect("198.19.1.1")
    assert until(lambda: igp(lab)["routers"] == 12 and next_hop(client, KEY) == loopback(2), 20)
    if not CONTROL:
        producer.withdraw(producer.nlri(1, 11))
    time.sleep(2)
    producer.withdraw(producer.half(1, 2))
    for _ in range(3):
        producer.withdraw(producer.half(1, 12))
        time.sleep(10)
        producer.link(1, 12)
        if until(lambda: next_hop(client, KEY) == loopback(3), 10):
            return []
    say(said(cli(lab, "show", "igp")))
    return ["60 s after the PE died, the client still uses it"]


run(check, TEXT)
