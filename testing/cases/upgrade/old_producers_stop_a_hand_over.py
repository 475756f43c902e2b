#!/usr/bin/env python3
"""Two clusters take turns, as in two upgrades. Between those, a PE dies and the BGP-LS producer is replaced. The silent cluster is
restarted, as for a new release, and is to take over. Its costs count as partial, so it chooses the dead PE, and the upgrade is refused.

Promises: K9, and docs/upgrade.md: a cluster that still awaits IGP costs is not ready.
Cause: `costs::run` (outside/costs.rs) loads the `producers` that a silent cluster saved when it last spoke, and `wanted_facts`
(node/src/worker/roas_and_costs.rs) takes partial costs for current ones.

CONTROL=1: the new producer has the old one's address.
"""

import time

import connectors
from connectors import CONTROL, V4, Producer, announce, loopback, next_hop, route, until
from two_clusters import connect
from upgrade import pair_of
from wiring import main

KEY = route(V4, "20.0.0.0/24")


def export(number, routers):
    producer = Producer(f"198.19.0.{number}")
    producer.router(1)
    for it in routers:
        producer.router(it), producer.link(1, it)
    producer.end()
    return producer


def check(net):
    connectors.connect = lambda *words: connect(net, *words)
    group = '[group.producers]\nrole = "client"\nfamilies = ["bgp-ls"]\n[[peer]]\naddress = "198.19.0.8/30"\ngroup = "producers"\n'
    pair = pair_of(net, rest=group + '[igp]\nrouters = ["10.255.0.1"]\ntrack = ["10.255.0.0/24"]\n')
    pair.start()
    old = export(8, range(2, 11))
    dying, living, client = (connect(net, f"198.19.0.{it}", [V4]) for it in (1, 2, 3))
    announce(dying, [KEY], loopback(2), 200), announce(living, [KEY], loopback(5))
    assert until(lambda: next_hop(client, KEY) == loopback(2), 10)
    time.sleep(3)
    assert not pair.hand_over()
    pair.new.kill()
    old.peer.hang_up()
    time.sleep(1)
    export(8 if CONTROL else 9, range(3, 11))
    assert until(lambda: next_hop(client, KEY) == loopback(5), 15)
    pair.new.start(), pair.new.settle()
    return pair.hand_over()


main(check)
