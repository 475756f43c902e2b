#!/usr/bin/env python3
"""A change of IGP `routers` sends clients to an exit that neither configuration chooses, or withdraws their routes.

The IGP is the line 1 - 2 - 3 - 4, and `[igp]` is rooted at 1. Every prefix has the exits 2 and 3, so a client holds 2.
One `config apply` then changes none of its best paths. HOW is:

  regroup  `[igp]` is rooted at 4, and the client's group gets a new location that is rooted at 1 (the default).
           The client is sent its table by exit 3, and then by 2 again.
  move     `[igp]` is rooted in a second IGP, 17 - 18, and tracks that one's next hops in place of these.
           The client's table is withdrawn, and then announced again.

Promise: "A change of `routers` takes effect together with its costs" (docs/igp.md), and "peers receive only the
differences" (docs/configuration.md). With `move`, also P2: a prefix that always had a path is never withdrawn.
Cause: the fix of bug 954 makes the new configuration wait for its costs, but not the costs for the configuration.
They replace the location's column in the facts at once (`wanted_roots`, crates/stratus/src/outside/costs.rs), and
each shard applies them under the old groups and the old `track` until it is read again.
CONTROL=1 makes the same change in two steps, `routers` last.
"""

import collections
import os
import time

from common import config
from connectors import Producer, igp, loopback, next_hop, until
from demotion import announce, connect
from operating import CONTROL, cli, edited, many, said
from speakers import run_lab, say, settle

HOW, KEYS = os.environ.get("HOW", "regroup"), many(int(os.environ.get("PREFIXES", "20000")))
ROOT, TRACK = 'routers = ["10.255.0.1"]', 'track = ["10.255.0.0/29"]'
REST = f"""
[igp]
{ROOT}
{TRACK}
[group.producers]
role = "client"
families = ["bgp-ls"]
[[peer]]
address = "198.19.8.1"
group = "producers"
"""


def prepare(text):
    if HOW == "move":
        return text.replace(TRACK, 'costs = { "10.255.0.2" = 10 }')
    return text.replace("[group.clients]", f'[igp.location.west]\n{ROOT}\n[group.clients]\nlocation = "west"')


def change(text):
    root = 'routers = ["10.255.0.17"]\ntrack = ["10.255.0.16/29"]' if HOW == "move" else 'routers = ["10.255.0.4"]'
    return prepare(text).replace(f"[igp]\n{ROOT}", f"[igp]\n{root}")


def check(lab):
    assert settle(lab)
    producer, heard = Producer(hold=30), []
    for router in 1, 2, 3, 4, 17, 18:
        producer.router(router)
    for link in (1, 2), (2, 3), (3, 4), (17, 18):
        producer.link(*link)
    producer.end()
    assert until(lambda: igp(lab)["routers"], 20)
    for router in 2, 3:
        source = connect(f"198.19.0.{router}")
        for at in range(0, len(KEYS), 500):
            announce(source, KEYS[at : at + 500], loopback(router))
    client = connect("198.19.0.9")

    def is_right():
        return all(next_hop(client, key) == loopback(2) for key in KEYS)

    assert until(is_right, 30)
    time.sleep(1)
    client.seen = lambda _, key, path_id, found: heard.append((time.monotonic(), found and found[3][3]))
    for edit in [prepare] * CONTROL + [change]:
        done = cli(lab, "config", "apply", "--allow-loss", edited(lab, edit))
        say(said(done))
        assert done.returncode == 0
    time.sleep(2)
    assert until(is_right, 30)
    if not heard:
        return []
    what = collections.Counter(f"by exit {router}" if router else "withdrawn" for _, router in heard)
    return [f"the client holds exit 2 before and after, but within {heard[-1][0] - heard[0][0]:.2f} s its routes were {dict(what)}"]


run_lab(check, config(rest=REST), seconds=120)
