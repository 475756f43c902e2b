#!/usr/bin/env python3
"""A prefix gets a new origin AS while the cluster is without power. The cache returns 20 s after the nodes, well within `startup_wait`.
From 8 s on, clients are sent the old origin's invalid routes, and the valid ones are rejected. No setting restores the wait.

Promise: K6, in docs/rpki.md: routes are held back "so that no invalid route is advertised".
Cause: `SAVED_WAIT_S` (outside/roas.rs), the fix of bug 1251. It also applies where no peer has graceful restart, as here.

SLOW=1: the cache is up all the time, and takes 9.5 s to answer. CONTROL=1: it answers at once.
"""

from connectors import *

POLICY = """[rpki]
caches = ["127.0.0.1:3323"]
startup_wait = 120
[policy.validated]
default = "accept"
term = [{ match.rpki = ["invalid"], then.action = "reject" }]
"""
TEXT = config(rest=POLICY).replace('import = "any"', 'import = "validated"')
KEYS, SLOW = [route(V4, f"20.0.{it}.0/24") for it in range(100)], ENV("SLOW") == "1"
FORMER, RIGHTFUL = "198.18.1.1", "198.18.1.2"


def come(**options):
    for it in map(connect, (FORMER, RIGHTFUL)):
        announce(it, KEYS, it.address, path=[it.asn]), it.end_of_rib(V4)
    return connect("198.19.1.1", **options)


def check(lab):
    cache, invalid = Cache(lab, [("20.0.0.0/16", 24, 64001)]), set()
    holds = lambda hop: all(next_hop(client, it) == hop for it in KEYS)
    client = come()
    assert until(lambda: holds(FORMER), 30)
    time.sleep(2)
    lab.fault("crash", "all")
    cache.change([("20.0.0.0/16", 24, 64002)])
    cache.is_up, cache.delay = CONTROL or SLOW, 9.5 * SLOW
    assert until(lambda: client.ended, 15)
    lab.fault("restart", "all")
    assert settle(lab)
    client = come(seen=lambda _, key, __, found: found and socket.inet_ntoa(found[3][-4:]) == FORMER and invalid.add(key))
    until(lambda: holds(RIGHTFUL), 20)
    cache.is_up = True
    assert until(lambda: holds(RIGHTFUL), 30) and not client.ended
    return [f"the client was sent {len(invalid)} invalid routes before `startup_wait` was over"] * bool(invalid)


run(check, TEXT)
