#!/usr/bin/env python3
"""One disk from another cluster gives its ROAs to the whole cluster, after a loss of power that also keeps the cache down.

n2's machine is replaced by one from a test bench, which is given this cluster's file, as the manual says. Its `state` is set aside, but its
`roas` is the newest of the three. After `startup_wait` the bench's ROAs count: valid routes are rejected, and invalid ones go out, although
the other two disks have the cluster's own ROAs, which have not expired.

Promises: O11 (one disk may be another cluster's), K5 and G1.
Cause: the file names no cluster, and `newest` (stratus/src/outside/saved.rs) goes by time alone. Bug 1005 was the same for the audit trail.
CONTROL=1: the bench's data folder is emptied first."""

from connectors import *
from machines import on_site

POLICY = """[rpki]
caches = ["127.0.0.1:3323"]
startup_wait = 3
[policy.validated]
default = "accept"
term = [{ match.rpki = ["invalid"], then.action = "reject" }]
"""
KEY, RIGHTFUL, HIJACKER = route(V4, "20.0.0.0/24"), "198.18.1.1", "198.18.1.2"


def chosen():
    peers = [connect(it) for it in (RIGHTFUL, HIJACKER, "198.19.1.1")]
    for it in peers[:2]:
        announce(it, [KEY], it.address, path=[it.asn])
    assert until(lambda: KEY in peers[2].table, 20)
    time.sleep(3)
    return next_hop(peers[2], KEY)


def check(site):
    site.found([0, 1, 2])
    cache, own = Cache(site.lab, [("20.0.0.0/16", 24, 64001)]), site.installed(2)
    assert chosen() == RIGHTFUL
    site.kill(0, 1, 2)

    site.wipe(2)
    cache.change([("20.0.0.0/16", 24, 64002)])
    site.prepare([2], site.text([2]))
    site.start(2)
    assert until(lambda: os.path.exists(site.path(2, "data/roas")), 20)
    time.sleep(3)
    site.kill(2)

    cache.is_up = False
    if CONTROL:
        site.wipe(2)
    site.install(2, own)
    site.start(0, 1, 2)
    assert site.settle(0)
    hop = chosen()
    site.tell(0, "show", "rpki", "20.0.0.0/24")
    return ["the client is sent the invalid route, and not the valid one"] * (hop != RIGHTFUL)


on_site(check, config(rest=POLICY).replace('import = "any"', 'import = "validated"'), seconds=120)
