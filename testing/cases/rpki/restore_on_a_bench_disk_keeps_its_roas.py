#!/usr/bin/env python3
"""As the case of bug 1454, but the cluster is restored from its backup on the machine from the test bench, with `--discard-newer`.
That machine's `state` now has the new id, so it keeps the bench's ROAs. The other two delete the cluster's own, as their id is the former one.
With the cache down, the client is sent the invalid route.

Promises: O15, K5 and G1.
Cause: `forget_what_was_learned` is called only by `open` (stratus/src/run.rs), and not when `cluster create` displaces a foreign state.
CONTROL=1: the restore is run on n0."""

from connectors import *
from machines import on_site, with_id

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
    backup = shutil.copy(site.path(0, "data/state"), site.path(0, "backup"))

    site.wipe(2)
    cache.change([("20.0.0.0/16", 24, 64002)])
    site.prepare([2], site.text([2]))
    site.start(2)
    assert until(lambda: os.path.exists(site.path(2, "data/roas")), 20)
    time.sleep(3)
    site.kill(2)

    cache.is_up, at = False, 0 if CONTROL else 2
    site.install(2, own)
    place = ["--config", site.path(at, "stratus.toml"), "--node", f"n{at}", "--data-dir", site.path(at, "data")]
    told = site.tell(at, "cluster", "create", *place, "--from", backup, "--discard-newer")[1]
    for i in range(3):
        site.install(i, with_id(site.installed(i), re.search(r"Created cluster (\w+)", told)[1]))
    site.start(0, 1, 2)
    assert site.settle(0)
    hop = chosen()
    site.tell(0, "show", "rpki", "20.0.0.0/24")
    return ["the client is sent the invalid route, and not the valid one"] * (hop != RIGHTFUL)


on_site(check, config(rest=POLICY).replace('import = "any"', 'import = "validated"'), seconds=120)
