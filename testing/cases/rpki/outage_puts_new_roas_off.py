#!/usr/bin/env python3
"""After an outage that no session notices, new ROAs have no effect for twice as long as it lasted, up to 32 s.

The network between the nodes drops everything for 20 s. Hold times are the default 90 s, so all sessions go on. Meanwhile
the cache gets an unrelated ROA, and then one that makes a route invalid. The fetching node reads both. When the
network is back, routes flow at once and `show rpki` says `current`, but clients keep the invalid route for 32 s more, and
are sent a new invalid one.

Promises: K2 (a complete response takes effect) and B3 (30 s after input goes quiet).

CONTROL=1: the same outage, but the cache changes just after it.
"""

import os
import time

from common import config, run
from connectors import Cache, announce, connect, until
from operating import fetch
from speakers import V4, route, say, settle

CONTROL = os.environ.get("CONTROL") == "1"
REST = """
[policy.validated]
default = "accept"
term = [{ match.rpki = ["invalid"], then.action = "reject" }]
[rpki]
caches = ["127.0.0.1:3323"]
"""
TEXT = config(clients='import = "validated"', rest=REST).replace("hold_time = 9\n", "")
HIJACK, SECOND, PROBE = (route(V4, it) for it in ("21.0.1.0/24", "21.0.2.0/24", "22.0.0.0/24"))


def check(lab):
    def change():
        cache.change(cache.roas | {("30.0.0.0/16", 16, 64500)})
        time.sleep(0.3)
        cache.change(cache.roas | {("21.0.0.0/16", 16, 64500)})

    cache, state = Cache(lab, [("20.0.0.0/16", 16, 64500)]), lambda: (fetch(lab, "/v1/rpki") or {}).get("state")
    assert until(lambda: state() == "current", 30) and settle(lab)
    source, client = connect("198.19.0.1", hold=90), connect("198.19.0.2", hold=90)
    announce(source, [HIJACK], "10.255.0.1", path=[64666])
    assert until(lambda: HIJACK in client.table, 10)
    lab.fault("lose", 100, "all", "port=nodes")
    if not CONTROL:
        change()
    time.sleep(20)
    lab.fault("heal")
    announce(source, [PROBE], "10.255.0.1", path=[64666])
    assert until(lambda: PROBE in client.table, 30)
    back = time.monotonic()
    if CONTROL:
        change()
    until(lambda: HIJACK not in client.table, 15)
    announce(source, [SECOND], "10.255.0.1", path=[64666])
    has_leaked = until(lambda: SECOND in client.table, 2)
    say("`show rpki` says", state())
    until(lambda: HIJACK not in client.table, 45)
    assert not client.ended and not source.ended
    took = time.monotonic() - back
    return [f"15 s after routes flowed again a new invalid route went out, and the old one stayed for {took:.0f} s"] * has_leaked


run(check, TEXT)
