#!/usr/bin/env python3
"""After a loss of power, one of two equal producers is late. Meanwhile `apply` accepts a `track` for next hops that the IGP has never had,
and says that no route changes. When the second producer returns, the client loses all its routes.

Promises: C9, C10, and docs/igp.md: "`config diff` can then tell you which routes would be lost".
Cause: since the fix of bug 1250 partial costs make no next hop unreachable, and `Preview::missing_input` (rib/src/inspect/preview/mod.rs)
does not ask whether the costs are partial.

CONTROL=1: both producers return at once.
"""

from connectors import *

os.environ.pop("STRATUS_ALLOW_LOSS", None)
ROOT = 'routers = ["10.255.0.1"]\n'
TEXT = config(clients='families = ["ipv4", "bgp-ls"]\ngraceful_restart = true', rest="[igp]\n" + ROOT)


def export(address):
    producer = Producer(address)
    for it in range(1, 6):
        producer.router(it), producer.link(it, it % 5 + 1)
    producer.end()


def come(lab, producers):
    for it in producers:
        export(f"198.19.8.{it}")
    source, client = connect("198.19.0.1"), connect("198.19.1.1")
    announce(source, many(500), "10.254.0.1"), source.end_of_rib(V4)
    assert until(lambda: igp(lab)["routers"] == 5 and len(client.table) == 500, 20)
    time.sleep(3)
    return client


def check(lab):
    client = come(lab, [1, 2])
    lab.fault("crash", "all")
    assert until(lambda: client.ended, 15)
    lab.fault("restart", "all")
    assert settle(lab)
    client = come(lab, [1, 2] if CONTROL else [1])
    done = cli(lab, "config", "apply", edited(lab, lambda it: it.replace(ROOT, ROOT + 'track = ["10.0.0.0/8"]\n')))
    say(said(done))
    if done.returncode:
        assert "--allow-loss" in said(done)
        return []
    export("198.19.8.2")
    until(lambda: not client.table, 15)
    assert not client.ended
    return [f"`apply` went ahead, and the client has {len(client.table)} of 500 routes"] * (len(client.table) < 500)


run(check, TEXT)
