#!/usr/bin/env python3
"""Bug 1402 in another form. No producer has sent its table yet. A change removes the import policy's rewriting of next hops,
which leaves the routes with a tracked one that the IGP lacks. `apply` accepts it. When the table comes, all routes go.

Promises: C9, C10.
Cause: `tracks_other_next_hops` (rib/src/inspect/preview/mod.rs) looks only at the next hops that the new policy sets.

CONTROL=1: the producer sends its table first.
"""

from connectors import *

os.environ.pop("STRATUS_ALLOW_LOSS", None)
IMPORT = 'import = "rewrite"\n'
REST = """[igp]
routers = ["10.255.0.1"]
track = ["10.0.0.0/8"]
[policy.rewrite]
default = "accept"
[[policy.rewrite.term]]
then = { next_hop = "10.255.0.2" }
"""


def export(lab):
    producer = Producer()
    producer.router(1), producer.router(2), producer.link(1, 2), producer.end()
    assert until(lambda: igp(lab)["routers"] == 2, 20)


def check(lab):
    announce(connect("198.19.0.1"), many(500), "10.254.0.1")
    client = connect("198.19.1.1")
    assert until(lambda: len(client.table) == 500, 20)
    if CONTROL:
        export(lab)
    time.sleep(3)
    done = cli(lab, "config", "apply", edited(lab, lambda it: it.replace(IMPORT, "")))
    say(said(done))
    if done.returncode:
        assert "--allow-loss" in said(done)
        return []
    export(lab)
    until(lambda: not client.table, 15)
    assert not client.ended
    return [f"`apply` went ahead, and the client has {len(client.table)} of 500 routes"] * (len(client.table) < 500)


run(check, config('families = ["ipv4", "bgp-ls"]\n' + IMPORT, rest=REST))
