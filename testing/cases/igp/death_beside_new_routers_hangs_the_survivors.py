#!/usr/bin/env python3
"""If a node dies just after new `routers` were applied, all other nodes hang as the costs come, and sessions time out.

A producer has long since sent an IGP of 200 routers. One change replaces `costs` by `routers`, and a node dies as the command returns.

Promises: B1, G2. The fix of bug 1586 caused it.
Cause: a shard that waits for costs decides only BGP-LS. `next_to_reconsider` (rib/src/decision/reconsider.rs) takes it for a standby,
which needs no room, but `Slice::advance` pauses its BGP-LS table for want of room, and spends nothing. So `reconsider` never returns.

CONTROL=1: the node dies 5 s later.
"""

import os
import signal
import time

from common import config
from connectors import Producer, announce, connect, loopback, next_hop, until
from operating import CONTROL, apply, edited, many
from speakers import run_lab, settle

os.environ["STRATUS_NO_WAIT"] = "1"
KEYS, COSTS = many(60_000), 'costs = { "10.255.0.3" = 10, "10.255.0.2" = 20 }\n'
REST = f"""[igp]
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
    producer = Producer(hold=30)
    for router in range(1, 201):
        producer.router(router)
    for link in (1, 2), (2, 3), (3, 4), *((1, it) for it in range(5, 201)):
        producer.link(*link)
    producer.end()
    for router in 2, 3:
        source = connect(f"198.19.0.{router}")
        for at in range(0, len(KEYS), 500):
            announce(source, KEYS[at : at + 500], loopback(router))
    client = connect("198.19.0.9")
    assert until(lambda: all(next_hop(client, key) == loopback(3) for key in KEYS), 30)
    time.sleep(3)
    pid = int(lab.pids()[1])
    apply(lab, edited(lab, lambda text: text.replace(COSTS, 'routers = ["10.255.0.4"]\n')), "--allow-loss")
    time.sleep(5 * CONTROL)
    os.kill(pid, signal.SIGKILL)
    until(lambda: client.ended, 15)
    hung = lab.log(r"in one step for \d{4,} ms.*choosing best paths")
    return [f"the client's session ended: {client.ended}"] * bool(client.ended) + hung[-1:] * (len(hung) > 2)


run_lab(check, config(rest=REST), seconds=120)
