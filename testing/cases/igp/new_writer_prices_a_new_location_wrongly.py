#!/usr/bin/env python3
"""A group with a new location is sent its table by the far exit, if the node that computes costs starts afresh meanwhile.

The IGP is the line 1 - 2 - 3 - 4, and every prefix has the exits 2 and 3. `[igp]` is rooted at 1, and the client's
location at 4, so it holds 3. One change gives that location another name. HOW says what else happens:

  budget  the same change raises `memory.budget_mib` (the default)
  kill    the node that computes the costs dies as the change is applied

The client is sent all its routes by exit 2, the best from `[igp]`, and seconds later by 3 again.

Promise: "A change of `routers` takes effect together with its costs" (docs/igp.md), and a group with a new location
"receives no updates until that run ends" (docs/configuration.md).
Cause: a new budget restarts the writer of costs (crates/stratus/src/outside/mod.rs), as a failover does. A new writer
has no topology, and reads none until all shards follow the change. Yet it publishes the new roots as `wanted`, which
ends the shards' wait (crates/stratus/src/outside/costs.rs), and a location without a column gets that of `[igp]`.
CONTROL=1 only renames the location.
"""

import collections
import os
import signal
import time

from common import background, config, wait_for
from connectors import Producer, announce, connect, igp, loopback, next_hop, until
from operating import CONTROL, cli, edited, fetch, many, said
from speakers import number, run_lab, say, settle

HOW, KEYS = None if CONTROL else os.environ.get("HOW", "budget"), many(20_000)
REST = """
[memory]
budget_mib = 2000
[igp]
routers = ["10.255.0.1"]
[igp.location.paris]
routers = ["10.255.0.4"]
[group.producers]
role = "client"
families = ["bgp-ls"]
[[peer]]
address = "198.19.8.1"
group = "producers"
"""


def check(lab):
    assert settle(lab)
    producer, heard = Producer(), []
    for router in 1, 2, 3, 4:
        producer.router(router)
    for link in (1, 2), (2, 3), (3, 4):
        producer.link(*link)
    producer.end()
    assert until(lambda: igp(lab)["routers"], 20)
    for router in 2, 3:
        source = connect(f"198.19.0.{router}")
        for at in range(0, len(KEYS), 500):
            announce(source, KEYS[at : at + 500], loopback(router))
    client = connect("198.19.0.9")

    def is_right():
        return all(next_hop(client, key) == loopback(3) for key in KEYS)

    assert until(is_right, 30)
    time.sleep(1)
    client.seen = lambda _, key, path_id, found: heard.append((time.monotonic(), found and found[3][3]))
    writer = number(cli(lab, "show", "igp").stdout.split(" computes")[0].split()[-1])
    budget = "budget_mib = 3000" if HOW == "budget" else "budget_mib = 2000"
    file = edited(lab, lambda text: text.replace("paris", "paris-nord").replace("budget_mib = 2000", budget))
    pid = int(lab.pids()[writer])

    def crash():
        # At the moment at which the change is in the log.
        wait_for(lambda: fetch(lab, "/v1/cluster", (writer + 1) % 3)["config_version"] > 1, 30)
        os.kill(pid, signal.SIGKILL)

    if HOW == "kill":
        background(crash)
    say(said(cli(lab, "config", "apply", "--allow-loss", file, node=(writer + 1) % 3)))
    time.sleep(3)
    assert until(is_right, 30) and not client.ended
    if not heard:
        return []
    what = collections.Counter(f"by exit {router}" if router else "withdrawn" for _, router in heard)
    return [f"the client holds exit 3 before and after, but within {heard[-1][0] - heard[0][0]:.2f} s its routes were {dict(what)}"]


run_lab(check, config('location = "paris"', rest=REST), seconds=120)
