#!/usr/bin/env python3
"""Bug 1271 in another form. `attributes.discard = [29]` strips the IGP's metrics, so another exit wins, whose routes have NO_EXPORT.
`apply` reports no effect on an eBGP customer, which loses all its routes.

Promises: C9, C10.
Cause: `changes_topology` in `Preview::step` (rib/src/inspect/preview/mod.rs) counts gained and lost BGP-LS routes, but not changed ones.

CONTROL=1: another attribute is discarded.
"""

from connectors import *

os.environ.pop("STRATUS_ALLOW_LOSS", None)
FAMILIES, KEYS = 'families = ["ipv4", "bgp-ls"]\n', many(500)


def check(lab):
    producer = Producer()
    for it in range(1, 7):
        producer.router(it), producer.link(it, it % 6 + 1, 1000 if it == 1 else 10)
    producer.end()
    assert until(lambda: igp(lab)["state"] == "current", 20)
    announce(connect("198.19.0.2"), KEYS, loopback(2), more=attribute(0xC0, 8, b"\xff\xff\xff\x01"))
    announce(connect("198.19.0.4"), KEYS, loopback(4))
    customer = connect("198.18.1.1")
    assert until(lambda: len(customer.table) == 500, 10)
    discard = f"attributes.discard = [{40 if CONTROL else 29}]\n"
    done = cli(lab, "config", "apply", edited(lab, lambda it: it.replace(FAMILIES, FAMILIES + discard)))
    say(said(done))
    if done.returncode:
        assert "--allow-loss" in said(done)
        return []
    until(lambda: not customer.table, 8)
    assert not customer.ended
    return [f"`apply` went ahead, and the customer has {len(customer.table)} of 500 routes"] * (len(customer.table) < 500)


run(check, config(FAMILIES, 'export = "any"', '[igp]\nrouters = ["10.255.0.1"]\n'))
