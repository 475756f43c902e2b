#!/usr/bin/env python3
"""A change from configured IGP `costs` to learned ones first sends every client its table by the far exit.

A producer has long since sent the IGP, the line 1 - 2 - 3 - 4. Every prefix has the exits 2 and 3, and `[igp]` has
`costs` by which 3 is nearer. One change replaces them by `routers` at 4, from where 3 is nearer too. The client is
sent all its routes by exit 2, which has the lower router id, and seconds later by 3 again.

Promise: "A change of `routers` takes effect together with its costs" (docs/igp.md), and "peers receive only the
differences" (docs/configuration.md).
Cause: `Facts::awaits_costs_for` (crates/rib/src/roas_and_costs/costs.rs) has shards wait only if some costs have been learned
before. They are read again with no costs at all, while the new writer distrusts the producer for a second.
CONTROL=1 keeps the `costs` beside `routers`.
"""

import collections
import time

from common import config
from connectors import Producer, announce, connect, loopback, next_hop, until
from operating import CONTROL, cli, edited, many, said
from speakers import run_lab, say, settle

KEYS, COSTS = many(20_000), 'costs = { "10.255.0.3" = 10, "10.255.0.2" = 20 }\n'
REST = f"""
[igp]
{COSTS}
[group.producers]
role = "client"
families = ["bgp-ls"]
[[peer]]
address = "198.19.8.1"
group = "producers"
"""


def check(lab):
    assert settle(lab)
    producer, heard = Producer(hold=30), []
    for router in 1, 2, 3, 4:
        producer.router(router)
    for link in (1, 2), (2, 3), (3, 4):
        producer.link(*link)
    producer.end()
    for router in 2, 3:
        source = connect(f"198.19.0.{router}")
        for at in range(0, len(KEYS), 500):
            announce(source, KEYS[at : at + 500], loopback(router))
    client = connect("198.19.0.9")

    def is_right():
        return all(next_hop(client, key) == loopback(3) for key in KEYS)

    assert until(is_right, 30)
    time.sleep(3)
    client.seen = lambda _, key, path_id, found: heard.append((time.monotonic(), found and found[3][3]))
    file = edited(lab, lambda text: text.replace(COSTS, COSTS * CONTROL + 'routers = ["10.255.0.4"]\n'))
    done = cli(lab, "config", "apply", "--force", "--allow-loss", file)
    say(said(done))
    assert done.returncode == 0
    time.sleep(3)
    assert until(is_right, 30)
    if not heard:
        return []
    what = collections.Counter(f"by exit {router}" if router else "withdrawn" for _, router in heard)
    return [f"the client holds exit 3 before and after, but within {heard[-1][0] - heard[0][0]:.2f} s its routes were {dict(what)}"]


run_lab(check, config(rest=REST), seconds=120)
