#!/usr/bin/env python3
"""`[rpki]` is set only to show states: no policy matches on `rpki`. After a loss of power the cache is late. A client with graceful
restart is sent no route for all of `startup_wait`, although none is held back, so it keeps a next hop that has been replaced.

Promises: B3, and docs/rpki.md: only "unicast routes whose import policy matches on `rpki`" are held back.
Cause: since the second fix of bug 1251, `Deferral::review` (deciding/deferral/mod.rs) lets no route go while `awaits_roas`, which asks
only whether `[rpki]` is set.

CONTROL=1: the cache returns with the nodes.
"""

from connectors import *

TEXT = config(clients="graceful_restart = true", rest='[rpki]\ncaches = ["127.0.0.1:3323"]\n')


def come(hop):
    source = connect("198.19.0.2")
    announce(source, many(100), hop), source.end_of_rib(V4)
    client = connect("198.19.1.1", restart=120)
    client.end_of_rib(V4)
    return client


def check(lab):
    cache, client = Cache(lab, [("20.0.0.0/16", 24, 64001)]), come(loopback(1))
    assert until(lambda: len(client.table) == 100, 30)
    time.sleep(2)
    lab.fault("crash", "all")
    cache.is_up = CONTROL
    assert until(lambda: client.ended, 15)
    lab.fault("restart", "all")
    assert settle(lab)
    client, began = come(loopback(2)), time.monotonic()
    assert until(lambda: len(client.table) == 100, 80) and not client.ended
    took = time.monotonic() - began
    say(f"the routes took {took:.0f} s")
    return [f"the client got no route for {took:.0f} s, although no policy needs ROAs"] * (took > 30)


run(check, TEXT)
