#!/usr/bin/env python3
"""Bug 1331 in another form. No producer has sent its table yet. `apply` accepts a `track` for next hops that the IGP lacks, and says that
no route changes. When the table comes, the client loses all its routes.

Promises: C9, C10, and docs/igp.md: "`config diff` can then tell you which routes would be lost".
Cause: `Preview::missing_input` (rib/src/inspect/preview/mod.rs) asks `has_partial_costs`, which is false while there are no costs at all.

CONTROL=1: the producer sends its table first.
"""

from connectors import *

os.environ.pop("STRATUS_ALLOW_LOSS", None)
ROOT = 'routers = ["10.255.0.1"]\n'


def export(lab):
    producer = Producer()
    for it in range(1, 6):
        producer.router(it), producer.link(it, it % 5 + 1)
    producer.end()
    assert until(lambda: igp(lab)["routers"] == 5, 20)


def check(lab):
    announce(connect("198.19.0.1"), many(500), "10.254.0.1")
    client = connect("198.19.1.1")
    assert until(lambda: len(client.table) == 500, 20)
    if CONTROL:
        export(lab)
    time.sleep(3)
    done = cli(lab, "config", "apply", edited(lab, lambda it: it.replace(ROOT, ROOT + 'track = ["10.0.0.0/8"]\n')))
    say(said(done))
    if done.returncode:
        assert "--allow-loss" in said(done)
        return []
    export(lab)
    until(lambda: not client.table, 15)
    assert not client.ended
    return [f"`apply` went ahead, and the client has {len(client.table)} of 500 routes"] * (len(client.table) < 500)


run(check, config('families = ["ipv4", "bgp-ls"]', rest="[igp]\n" + ROOT))
