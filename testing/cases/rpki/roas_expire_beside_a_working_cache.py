#!/usr/bin/env python3
"""When the preferred cache hangs, the ROAs expire before the working backup is called, and a hijack goes out.

There are two caches with the same ROAs, `refresh = 10` and `expire = 20`, which `config check` accepts. The first hangs.
The second works throughout, and takes a second to answer. The log says "no RPKI cache has worked in time", every route
becomes not-found, and a client is sent the invalid one until the backup has answered.

Promises: K3 (the first working cache is used) and K5 (ROAs expire only while no cache works).

CONTROL=1: the first cache closes its connection instead.
"""

import os
import time

from common import config, run
from connectors import Cache, announce, connect, until
from operating import fetch
from speakers import V4, route

CONTROL = os.environ.get("CONTROL") == "1"
REST = """
[policy.validated]
default = "accept"
term = [{ match.rpki = ["invalid"], then.action = "reject" }]
[rpki]
caches = ["127.0.0.1:3323", "127.0.0.1:3324"]
refresh = 10
expire = 20
"""
VALID, INVALID = route(V4, "20.0.0.0/16"), route(V4, "20.0.1.0/24")


def check(lab):
    first, backup = (Cache(lab, [("20.0.0.0/16", 16, 64500)], port) for port in (3323, 3324))
    backup.delay, sent = 1, set()
    assert until(lambda: fetch(lab, "/v1/rpki")["state"] == "current" and first.routers, 30)
    source, client = connect("198.19.0.1"), connect("198.19.0.2", seen=lambda _, key, *__: sent.add(key))
    announce(source, [VALID, INVALID], "10.255.0.1", path=[64500])
    time.sleep(2)
    assert sent == {VALID}
    asked = len(backup.queries)
    if CONTROL:
        first.stop()
    else:
        first.delay = 1000
    assert until(lambda: len(backup.queries) > asked, 40)
    time.sleep(2)
    print(*lab.log("RPKI")[-3:], sep="\n")
    assert not client.ended
    return ["the client was sent the invalid route, although the backup cache worked throughout"] * (INVALID in sent)


run(check, config(clients='import = "validated"', rest=REST))
