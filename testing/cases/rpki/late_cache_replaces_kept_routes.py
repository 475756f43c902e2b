#!/usr/bin/env python3
"""After a loss of power all peers return at once, and the RPKI cache does not. A client with graceful restart has the valid best paths
that it kept replaced by a last resort, whose import does not match on `rpki`, from 15 s until `startup_wait` is over.

Promise: K6, in docs/rpki.md: "Other routes flow meanwhile, and peers with graceful restart keep what they had".
Cause: `Deferral::review` (deciding/deferral/mod.rs) lets routes go after 15 s, although the validated ones are still held back (bug 937's fix).

CONTROL=1: the cache returns with the nodes.
"""

from connectors import *

POLICY = """[rpki]
caches = ["127.0.0.1:3323"]
[policy.validated]
default = "accept"
[[policy.validated.term]]
match.rpki = ["invalid"]
then.action = "reject"
"""
TEXT = config(clients="graceful_restart = true", rest=POLICY).replace('import = "any"', 'import = "validated"')
KEYS = [route(V4, f"20.0.{it}.0/24") for it in range(100)]
TRANSIT, LAST_RESORT = "198.18.1.1", "198.19.0.2"


def come(**options):
    transit, backup = connect(TRANSIT), connect(LAST_RESORT)
    announce(transit, KEYS, TRANSIT, path=[64001]), announce(backup, KEYS, LAST_RESORT, 10, path=[64009, 64001])
    transit.end_of_rib(V4), backup.end_of_rib(V4)
    return connect("198.19.1.1", restart=120, **options)


def check(lab):
    cache, sent = Cache(lab, [("20.0.0.0/16", 24, 64001)]), {}
    is_right = lambda: client.ends_of_rib and all(next_hop(client, it) == TRANSIT for it in KEYS)
    client = come()
    assert until(is_right, 30)
    time.sleep(2)
    lab.fault("crash", "all")
    cache.is_up = CONTROL
    assert until(lambda: client.ended, 15)
    lab.fault("restart", "all")
    assert settle(lab)
    client = come(seen=lambda _, key, __, found: found and sent.update({socket.inet_ntoa(found[3][-4:]): time.monotonic()}))
    assert until(is_right, 80) and not client.ended
    return [f"the client's kept paths were replaced by the last resort for {sent[TRANSIT] - sent[LAST_RESORT]:.0f} s"] if LAST_RESORT in sent else []


run(check, TEXT)
