#!/usr/bin/env python3
"""Bug 1110 without the race. A reflector withdraws a whole topology of 60 routers within 3 s, in the order of a hash table, and its session
stays up. No router has failed, so the client must keep all routes.

Promises: K11 (the last costs stay while the feed is absent), K9.

ORDER=sorted: by NLRI. ORDER=routers: router by router, which is what their deaths in turn would send. CONTROL=1: at once.
"""

from connectors import *

# Routers that leave in turn count as dead, so only their sole paths must stay.
if ENV("ORDER") != "routers":
    from demotion import announce, connect

TEXT = config(clients='families = ["ipv4", "bgp-ls"]', rest='[igp]\nrouters = ["10.255.0.1"]\ntrack = ["10.255.0.0/24"]\n')
PES, ORDER = range(2, 61), ENV("ORDER")


def check(lab):
    producer, source, fields = Producer(), connect("198.19.0.1"), []
    producer.router(1)
    for it in PES:
        producer.router(it), producer.link(1, it), announce(source, [route(V4, f"20.0.{it}.0/24")], loopback(it))
        fields += [producer.nlri(1, it), producer.prefix(it, f"{loopback(it)}/32"), producer.half(1, it), producer.half(it, 1)]
    fields += [producer.nlri(1, 1), producer.prefix(1, f"{loopback(1)}/32")]
    producer.end()
    client = connect("198.19.1.1")
    assert until(lambda: igp(lab)["routers"] == 60 and len(client.table) == len(PES), 20)
    if ORDER == "sorted":
        fields.sort()
    elif ORDER != "routers":
        random.Random(1).shuffle(fields)
    for at in range(0, len(fields), 40):
        producer.withdraw(*fields[at : at + 40])
        time.sleep(0 if CONTROL else 0.5)
    time.sleep(3)
    say(said(cli(lab, "show", "igp")))
    assert not client.ended and not producer.peer.ended
    return [f"the client has the routes of {len(client.table)} of {len(PES)} living PEs"] * (len(client.table) < len(PES))


run(check, TEXT)
