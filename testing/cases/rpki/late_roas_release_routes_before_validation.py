#!/usr/bin/env python3
"""When late ROAs arrive after a cold start, a client's kept best paths are replaced by a last resort until they have been validated.

After a loss of power all peers return at once, and the RPKI cache 17 s later. Each prefix has a valid path from a transit, and a
last resort whose import does not match on `rpki`. A client with graceful restart has kept the valid ones. As the ROAs come, it is
sent the last resort for much of the table, and then the valid paths again.

Promises: K6 (rpki.md: "peers with graceful restart keep the unicast routes that they had"), B8. This is what is left of bug 1251.
Cause: `Deferral::review` (deciding/deferral/mod.rs) reports `RoutesAreDue` once `awaits_roas` is false on any node. That is when
the ROAs are in the log, and before any shard has imported the routes that were held back.

NEVER=1: the cache stays away, and the saved ROAs count after `startup_wait`. CONTROL=1: the cache returns with the nodes.
"""

import os
import time

from common import config, run
from connectors import Cache, announce, connect, until
from operating import CONTROL, Recorder, many
from speakers import V4, settle

POLICY = """[rpki]
caches = ["127.0.0.1:3323"]
[policy.validated]
default = "accept"
[[policy.validated.term]]
match.rpki = ["invalid"]
then.action = "reject"
"""
TEXT = config(clients="graceful_restart = true", rest=POLICY).replace('import = "any"', 'import = "validated"')
KEYS = many(int(os.environ.get("ROUTES", "100000")))
TRANSIT, LAST_RESORT = "198.18.1.1", "198.19.0.2"


def come():
    transit, backup = connect(TRANSIT), connect(LAST_RESORT)
    backup._take = lambda body: None
    for at in range(0, len(KEYS), 500):
        announce(transit, KEYS[at : at + 500], TRANSIT, path=[64001])
        announce(backup, KEYS[at : at + 500], LAST_RESORT, 10, path=[64009, 64001])
    transit.end_of_rib(V4), backup.end_of_rib(V4)
    client = Recorder("198.19.1.1", restart=120)
    client.end_of_rib(V4)
    return client


def has_end_of_rib(client):
    return any(len(body) == 4 for _, body in list(client.log))


def check(lab):
    cache = Cache(lab, [("0.0.0.0/1", 24, 64001)])
    assert settle(lab)
    client = come()
    assert until(lambda: has_end_of_rib(client), 30)
    time.sleep(3)
    lab.fault("crash", "all")
    cache.is_up = CONTROL
    assert until(lambda: client.ended, 15)
    lab.fault("restart", "all")
    assert settle(lab)
    client = come()
    time.sleep(17)
    assert CONTROL or not client.log
    cache.is_up = os.environ.get("NEVER") != "1"
    assert until(lambda: has_end_of_rib(client), 80) and not client.ended
    worse, longest, count = {}, 0, 0
    for at, found, prefixes in client.story():
        for it in prefixes:
            if found[3][1] == 19:
                worse[it], count = at, count + 1
            else:
                longest = max(longest, at - worse.pop(it, at))
    assert not worse
    return [f"{count} of {len(KEYS)} kept paths were replaced by the last resort, for up to {longest:.1f} s"] * bool(count)


run(check, TEXT)
