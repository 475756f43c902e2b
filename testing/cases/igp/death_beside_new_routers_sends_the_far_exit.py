#!/usr/bin/env python3
"""If a node dies just after new `routers` were applied, clients are sent a third of their table by the far exit.

A producer has long since sent the IGP, the line 1 - 2 - 3 - 4. Every prefix has the exits 2 and 3, and `[igp]` has `costs` by which
3 is nearer. One change replaces them by `routers` at 4, from where 3 is nearer too. A node dies as the command returns. The client
is sent that node's prefixes by exit 2, and later by 3 again. HOW=location changes a location, beside `[igp]` with learned costs.

Promises: G1, G3, and igp.md: "A change of `routers` takes effect together with its costs". Bugs 1421 and 1423 are listed as mended.
Cause (read): only renewals wait for the costs (node/src/deciding/decider/shard_set.rs, `awaits_costs`). A shard that is taken over
is decided by the new configuration at once.

That change is refused now, so the case does as it is told, and keeps the `costs`.

CONTROL=1: the node dies 5 s later.
"""

import os
import signal
import time

from common import config
from connectors import Producer, announce, connect, loopback, next_hop, until
from operating import CONTROL, apply, cli, edited, many, said
from speakers import run_lab, settle

os.environ["STRATUS_NO_WAIT"] = "1"
KEYS, COSTS = many(20_000), 'costs = { "10.255.0.3" = 10, "10.255.0.2" = 20 }\n'
ROUTERS = 'routers = ["10.255.0.4"]\n'
LOCATION = os.environ.get("HOW") == "location"
HEAD = '[igp]\n' + 'routers = ["10.255.0.1"]\n[igp.location.a]\n' * LOCATION
REST = f"""{HEAD}{COSTS}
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
    pid = int(lab.pids()[1])
    done = cli(lab, "config", "apply", "--allow-loss", edited(lab, lambda text: text.replace(COSTS, ROUTERS)))
    if done.returncode:
        assert "add `routers` now" in said(done)
        apply(lab, edited(lab, lambda text: text.replace(COSTS, COSTS + ROUTERS)), "--allow-loss")
    time.sleep(5 * CONTROL)
    os.kill(pid, signal.SIGKILL)
    time.sleep(5)
    assert until(is_right, 30) and not client.ended
    far = sum(router == 2 for _, router in heard)
    return [f"exit 3 is best before and after, but {far} prefixes had exit 2 for up to {heard[-1][0] - heard[0][0]:.1f} s"] if heard else []


run_lab(check, config('location = "a"' * LOCATION, rest=REST), seconds=120)
