#!/usr/bin/env python3
"""Bug 1250 with default settings: no group has `graceful_restart`. After a loss of power the producers of two areas send their tables
14 s apart. The client is sent its whole table, and then withdrawals of all routes of the second area's living PE.

Promise: K11 (no partial topology).
Cause: `Deciding::awaits_producer` (node/src/deciding/mod.rs) relies on the deferral of graceful restart, which then does not run.

SILENT=1: the group has the key, and the second producer, which lacks the capability, connects at once. `Session::sent_table`
(node/src/sessions/session/table.rs) takes its quiet for a whole, empty table. CONTROL=1: both send their tables at once.
"""

from connectors import *
from demotion import announce, connect

SILENT = ENV("SILENT") == "1"
IGP = '[igp]\nrouters = ["10.255.0.1"]\ntrack = ["10.255.0.0/24"]\n'


def export(producer, border, routers):
    producer.router(border)
    for it in routers:
        producer.router(it), producer.link(border, it)
    producer.end()


def come(delay, **options):
    edge, client = connect("198.19.0.13"), connect("198.19.1.1", **options)
    announce(edge, many(100), loopback(13)), edge.end_of_rib(V4)
    second = SILENT and Producer("198.19.8.2")
    assert until(lambda: len(client.table) == 100, 10)
    export(Producer(), 1, range(2, 6))
    time.sleep(delay)
    export(second or Producer("198.19.8.2"), 2, range(12, 16))
    return client


def check(lab):
    client, withdrawn = come(0), []
    assert until(lambda: igp(lab)["routers"] == 9, 20)
    time.sleep(2)
    lab.fault("crash", "all")
    assert until(lambda: client.ended, 15)
    lab.fault("restart", "all")
    assert settle(lab)
    client = come(0 if CONTROL else 14, seen=lambda _, key, __, found: found or withdrawn.append(key))
    assert until(lambda: igp(lab)["routers"] == 9 and len(client.table) == 100, 20) and not client.ended
    return [f"{len(withdrawn)} of 100 routes of a living PE were withdrawn"] * bool(withdrawn)


run(check, config('families = ["ipv4", "bgp-ls"]\n' + "graceful_restart = true" * SILENT, rest=IGP))
