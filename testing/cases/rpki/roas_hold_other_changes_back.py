#!/usr/bin/env python3
"""After a loss of power all peers return at once, and the RPKI cache does not. A client with graceful restart must be sent a new VPN
route within 30 s, as no ROA concerns that. It also has IPv4, whose routes must follow once the cache is back.

Promise: B3.
Cause: the wait for ROAs held back all families (bug 1251's fix).

HOW=unicast: the new route is an IPv4 one, of a peer whose import does not match on `rpki`.
HOW=withdrawn: a VPN route is gone, which only End-of-RIB can tell the client.
CONTROL=1: the cache returns with the nodes.
"""

import os
import time

from connectors import Cache, announce, connect, until
from operating import CONTROL, V4, VPN, config, route, run, settle

POLICY = """[rpki]
caches = ["127.0.0.1:3323"]
[policy.validated]
default = "accept"
[[policy.validated.term]]
match.rpki = ["invalid"]
then.action = "reject"
"""
TEXT = config('graceful_restart = true\nfamilies = ["ipv4", "vpnv4"]', rest=POLICY).replace('import = "any"', 'import = "validated"')
HOW, TRANSIT, PE = os.environ.get("HOW"), "198.18.1.1", "198.19.0.2"
VALID, OLD, NEW = route(V4, "20.0.0.0/24"), route(VPN, "10.0.0.0/24"), route(V4 if HOW == "unicast" else VPN, "10.0.1.0/24")


def come(key):
    transit, edge = connect(TRANSIT), connect(PE, (V4, VPN))
    announce(transit, [VALID], TRANSIT, path=[64001])
    announce(edge, [key], PE)
    for peer, family in (transit, V4), (edge, V4), (edge, VPN):
        peer.end_of_rib(family)
    return edge, connect("198.19.1.1", (V4, VPN), restart=120)


def check(lab):
    cache = Cache(lab, [("20.0.0.0/16", 24, 64001)])
    _, client = come(OLD)
    assert until(lambda: len(client.table) == 2, 30)
    time.sleep(2)
    lab.fault("crash", "all")
    cache.is_up = CONTROL
    assert until(lambda: client.ended, 15)
    lab.fault("restart", "all")
    assert settle(lab)
    edge, client = come(NEW)
    if not until(lambda: client.ends_of_rib if HOW == "withdrawn" else NEW in client.table, 30):
        return [f"after 30 s the client still {'keeps the old' if HOW == 'withdrawn' else 'lacks the new'} route"]
    edge.send(edge.withdrawal([NEW]))
    assert until(lambda: NEW not in client.table, 5)
    announce(edge, [OLD], PE)
    cache.is_up = True
    assert until(lambda: len(client.ends_of_rib) == 2, 60)
    assert until(lambda: set(client.table) == {VALID, OLD}, 5) and not client.ended
    return []


run(check, TEXT)
