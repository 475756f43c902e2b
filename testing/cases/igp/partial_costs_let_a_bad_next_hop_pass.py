#!/usr/bin/env python3
"""Bug 1331 in another form. After a loss of power, one area's producer is late. Meanwhile `apply` accepts an import policy that sets a
tracked next hop which the IGP has never had. When that producer returns, the client loses all its routes.

Promises: C9, C10.
Cause: with partial costs, `Preview::missing_input` (rib/src/inspect/preview/mod.rs) refuses only changes of `common_import`.

CONTROL=1: both producers return at once.
"""

from connectors import *

os.environ.pop("STRATUS_ALLOW_LOSS", None)
POLICY = '[policy.in]\ndefault = "accept"\n'
TERM = '[[policy.in.term]]\nthen.next_hop = "10.255.0.99"\nthen.action = "accept"\n'
IGP = '[igp]\nrouters = ["10.255.0.1"]\ntrack = ["10.255.0.0/24"]\n'
TEXT = config(clients='families = ["ipv4", "bgp-ls"]\nimport = "in"', rest=IGP + POLICY)


def export(number):
    producer = Producer(f"198.19.8.{number}")
    producer.router(1)
    for it in range(10 * number, 10 * number + 4):
        producer.router(it), producer.link(1, it)
    producer.end()


def come(lab, producers):
    for it in producers:
        export(it)
    source, client = connect("198.19.0.1"), connect("198.19.1.1")
    announce(source, many(500), loopback(10)), source.end_of_rib(V4)
    assert until(lambda: igp(lab)["routers"] == 1 + 4 * len(producers) and len(client.table) == 500, 20)
    time.sleep(3)
    return client


def check(lab):
    client = come(lab, [1, 2])
    lab.fault("crash", "all")
    assert until(lambda: client.ended, 15)
    lab.fault("restart", "all")
    assert settle(lab)
    client = come(lab, [1, 2] if CONTROL else [1])
    done = cli(lab, "config", "apply", edited(lab, lambda it: it.replace(POLICY, POLICY + TERM)))
    say(said(done))
    if done.returncode:
        assert "--allow-loss" in said(done)
        return []
    export(2)
    until(lambda: not client.table, 15)
    assert not client.ended
    return [f"`apply` went ahead, and the client has {len(client.table)} of 500 routes"] * (len(client.table) < 500)


run(check, TEXT)
