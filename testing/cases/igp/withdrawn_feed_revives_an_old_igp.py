#!/usr/bin/env python3
"""When a producer withdraws its table, the costs go back to an old topology: a dead PE returns, and a living one is withdrawn.

One stub prefix flaps every 4 s. Meanwhile PE 2 dies and PE 9 joins, and the client follows both. 30 s later the producer withdraws
its whole table in one UPDATE, on a session that stays up, as when its IGP process ends. The last costs should stay. Instead those
from before the first flap are published and frozen, however old they are.

FLAPS=0 has no flapping prefix and no new PE: the table is withdrawn 3 s after PE 2 died, and the dead PE is used again.

Promises: K11 (the last costs stay), K9, B4. CONTROL=1: no prefix flaps.
"""

from connectors import *
from demotion import announce, connect

IS_SHORT = ENV("FLAPS") == "0"
TEXT = config(clients='families = ["ipv4", "bgp-ls"]', rest='[igp]\nrouters = ["10.255.0.1"]\ntrack = ["10.255.0.0/24"]\n')
KEY, NEW = route(V4, "20.0.0.0/24"), route(V4, "21.0.0.0/24")


def check(lab):
    producer, is_over = Producer(), threading.Event()
    stub, metric = producer.prefix(4, "10.9.0.0/24"), tlv(1155, bytes(4))
    producer.router(1), producer.announce(stub, metric)
    for it in range(2, 9):
        producer.router(it), producer.link(1, it, it)
    producer.end()
    assert until(lambda: igp(lab)["state"] == "current", 20)
    a, b, client = (connect(f"198.19.0.{it}") for it in (1, 2, 3))
    announce(a, [KEY], loopback(2)), announce(b, [KEY], loopback(3)), announce(b, [NEW], loopback(9))
    assert until(lambda: next_hop(client, KEY) == loopback(2), 10)

    def flap():
        while not (CONTROL or IS_SHORT or is_over.wait(2)):
            producer.withdraw(stub)
            time.sleep(2)
            producer.announce(stub, metric)

    flapping = background(flap)
    time.sleep(6)
    producer.withdraw(producer.half(1, 2))
    assert until(lambda: next_hop(client, KEY) == loopback(3), 10)
    if not IS_SHORT:
        time.sleep(2)
        producer.router(9), producer.link(1, 9)
        assert until(lambda: NEW in client.table, 10)
    time.sleep(3 if IS_SHORT else 30)
    is_over.set(), flapping.join()
    assert next_hop(client, KEY) == loopback(3)
    parts = [(producer.nlri(1, it), producer.prefix(it, f"{loopback(it)}/32"), producer.half(1, it), producer.half(it, 1)) for it in range(1, 10)]
    producer.withdraw(stub, *(it for part in parts for it in part))
    time.sleep(32)
    say(said(cli(lab, "show", "igp", loopback(2))))
    assert not producer.peer.ended and not client.ended
    complaints = ["32 s after the feed went, the client is back on the dead PE"] * (next_hop(client, KEY) == loopback(2))
    return complaints + ["the route of the living PE 9 was withdrawn"] * (NEW not in client.table and not IS_SHORT)


run(check, TEXT)
