#!/usr/bin/env python3
"""After `routers` and `track` move to a smaller IGP, its living next hops count as unreachable for five minutes.

A producer sends two IGPs: routers 1 to 12, and 17 to 20. `[igp]` is rooted in the first, and tracks its next hops.
A client holds routes by router 18. One change roots `[igp]` at 17, and tracks the second IGP's next hops instead.
No router has vanished, yet `show igp` says that over a third have, and the routes are withdrawn and stay so.

Promise: P3, and "A change of `routers` takes effect together with its costs" (docs/igp.md).
Cause: `is_large_loss` (crates/stratus/src/outside/costs.rs) compares what the new root reaches with what the old one did,
and keeps the old costs. The new roots are published as `wanted` all the same, so the new `track` is held against them.
CONTROL=1 makes the first IGP as small as the second.
"""

import itertools
import time

from common import config
from connectors import Producer, igp, loopback, next_hop, until
from demotion import announce, connect
from operating import CONTROL, cli, edited, many, said
from speakers import run_lab, say, settle

KEYS = many(100)
OLD, NEW = 'routers = ["10.255.0.1"]\ntrack = ["10.255.0.0/28"]', 'routers = ["10.255.0.17"]\ntrack = ["10.255.0.16/28"]'
REST = f"""
[igp]
{OLD}
[group.producers]
role = "client"
families = ["bgp-ls"]
[[peer]]
address = "198.19.8.1"
group = "producers"
"""


def check(lab):
    assert settle(lab)
    producer = Producer()
    for routers in range(1, 5 if CONTROL else 13), range(17, 21):
        for router in routers:
            producer.router(router)
        for link in itertools.pairwise(routers):
            producer.link(*link)
    producer.end()
    assert until(lambda: igp(lab)["routers"], 20)
    source, client = connect("198.19.0.2"), connect("198.19.0.9")
    announce(source, KEYS, loopback(18))

    def lacking():
        return sum(not next_hop(client, it) for it in KEYS)

    assert until(lambda: not lacking(), 30)
    done = cli(lab, "config", "apply", "--allow-loss", edited(lab, lambda text: text.replace(OLD, NEW)))
    assert done.returncode == 0, said(done)
    time.sleep(2)
    if until(lambda: not lacking(), 33):
        return []
    say(said(cli(lab, "show", "igp")))
    assert not client.ended and not source.ended
    return [f"35 s after the change, the client lacks {lacking()} of {len(KEYS)} routes by a living next hop"]


run_lab(check, config(rest=REST), seconds=120)
