#!/usr/bin/env python3
"""Both BGP-LS sessions end 2 s apart, and return 30 s later, 5 s apart. All routes of a living PE in the smaller area are withdrawn.

Promises: K11 (no partial topology), and docs/igp.md: When the feed fails.
Cause: since the fix of bug 1333, the deadline in `CostSummary::departed` runs out while no peer sends BGP-LS. `review_departed`
(outside/costs.rs) then takes the table of the first producer to return for the whole IGP.

CONTROL=1: the sessions end in the other order, so no deadline is set before the first returns.
"""

from connectors import *
from demotion import announce, connect

TEXT = config(clients='families = ["ipv4", "bgp-ls"]', rest='[igp]\nrouters = ["10.255.0.1"]\ntrack = ["10.255.0.0/24"]\n')


def export(first, count):
    producer = Producer(f"198.19.8.{first}")
    producer.router(1)
    for it in range(first, first + count):
        producer.router(it), producer.link(1, it)
    producer.end()
    return producer.peer


def check(lab):
    backbone, area, withdrawn = export(100, 20), export(20, 6), []
    assert until(lambda: igp(lab)["routers"] == 27, 20)
    announce(connect("198.19.0.1"), many(100), loopback(20))
    client = connect("198.19.1.1", seen=lambda _, key, __, found: found or withdrawn.append(key))
    assert until(lambda: len(client.table) == 100, 10)
    for it in (backbone, area) if CONTROL else (area, backbone):
        it.hang_up()
        time.sleep(2)
    time.sleep(28)
    assert not withdrawn
    export(100, 20)
    time.sleep(5)
    export(20, 6)
    assert until(lambda: igp(lab)["state"] == "current" and len(client.table) == 100, 15) and not client.ended
    return [f"{len(withdrawn)} of 100 routes of a living PE were withdrawn, although its producer was only 5 s behind"] * bool(withdrawn)


run(check, TEXT)
