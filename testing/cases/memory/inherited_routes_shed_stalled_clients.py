#!/usr/bin/env python3
"""A node's death causes needless withdrawals, if the routes that a survivor inherits need the room of its stalled clients.

Four nodes have `budget_mib = 256`. Three hold a large upstream whose routes are all rejected. The fourth serves ten clients, which
stall in turn while routes that they are not sent are replaced. The old values just fit there. With quiet input one of the three
is killed, and the fourth gets a copy of the upstream. When the clients read on, they must get no withdrawal of what they lack (P1).

CONTROL=1 leaves out the fault.
"""

import os
import struct
import time

from common import HOLD_S, attribute, config, wait_for
from speakers import V4, Speaker, number, route, run_lab, settle

CLIENTS, HIDDEN, HOLD, REJECTED = 10, 5400, 180, 36_000
NO_ADVERTISE = attribute(0xC0, 8, bytes.fromhex("ffffff02"))
REJECTING = """
[memory]
budget_mib = 256
[policy.nothing]
default = "reject"
[[peer]]
address = "198.18.1.2"
group = "outside"
import = "nothing"
"""


def send(feed, first, count, version, more=b""):
    for n in range(count):
        padding = attribute(0xC0, 200, struct.pack("!II", n, version) + bytes(850))
        feed.send(feed.announcement([route(V4, f"{first}.{n % 250}.{n // 250}.0/24")], more + padding))
    assert wait_for(feed.acknowledged, 60), "the routes were not taken"
    time.sleep(2)


def check(lab):
    needless = []

    def seen(peer, key, _, found):
        if peer.table.get(key, {}).get(0) == found:
            needless.append(peer.address)

    assert settle(lab)
    feed, large = (Speaker(f"198.18.1.{n}", [V4], HOLD) for n in (1, 2))
    shown = lab.ask("show", "peer", large.address)
    (fourth,) = {f"n{n}" for n in range(lab.nodes)} - {shown["owner"], *shown["standbys"]}
    clients = []
    for n in range(1, 200):
        client = Speaker(f"198.19.1.{n}", [V4], HOLD, seen=seen, buffer=4096)
        if lab.ask("show", "peer", client.address)["owner"] == fourth:
            clients.append(client)
        else:
            client.hang_up()
        if len(clients) == CLIENTS:
            break
    send(large, 30, REJECTED, 0)
    send(feed, 16, HIDDEN, 0, NO_ADVERTISE)
    for version, it in enumerate(clients, 1):
        it.reads = False
        send(feed, 20, 700, version)
        send(feed, 16, HIDDEN, version, NO_ADVERTISE)
    if os.environ.get("CONTROL") != "1":
        lab.fault("kill", number(shown["standbys"][0]))
    time.sleep(15)
    for it in clients:
        it.reads = True
    time.sleep(8)
    assert not any(it.ended for it in [feed, large, *clients]), "a session ended"
    return [f"{len(set(needless))} clients got {len(needless)} needless routes or withdrawals"] * bool(needless)


run_lab(check, config(rest=REJECTING).replace(f"hold_time = {HOLD_S}", f"hold_time = {HOLD}"), 4, seconds=200)
