#!/usr/bin/env python3
"""The cluster is lost for longer than the hold time. A client with graceful restart returns at once, and the signed peer
that has all the routes only later. The client must be sent nothing until then, and all the routes before End-of-RIB.

HOW=power kills all nodes, and then one more while the table comes in. HOW=pause stops them, and HOW=links cuts them from the peers.
HOW=lone pauses one node instead, which must defer nothing. PREFIXES is the size of the table."""

import os
import time

from common import HOLD_S, background, config, update, wait_for
from speakers import V4, Speaker, run_lab, say, settle

HOW, PREFIXES = os.environ.get("HOW", "power"), int(os.environ.get("PREFIXES", "100000"))
FAULT, UNDO = {
    "power": ("kill all", "restart all"),
    "pause": ("pause all", "resume all"),
    "links": ("cut-peer-link all", "heal"),
    "lone": ("pause 1", "resume 1"),
}[HOW]


def connect(address, **options):
    for _ in range(200):
        try:
            return Speaker(address, [V4], patience=2, **options)
        except OSError:
            time.sleep(0.2)
    raise TimeoutError(address)


def table(feed):
    keys = [(V4, b"\x18" + ((16 << 16) + n).to_bytes(3, "big")) for n in range(PREFIXES)]
    return b"".join(feed.announcement(keys[at : at + 50]) for at in range(0, PREFIXES, 50)) + update()


def check(lab):
    assert settle(lab)
    feed, client = connect("198.18.1.1", password="secret"), connect("198.19.0.1", restart=60)
    feed.send(table(feed))
    assert wait_for(lambda: len(client.table) == PREFIXES, 60)
    time.sleep(1.5)
    lab.fault(*FAULT.split())
    time.sleep(HOLD_S + 1)
    feed.hang_up(True)
    client.hang_up(True)
    time.sleep(0.5)
    lab.fault(*UNDO.split())

    late = []
    client = connect("198.19.0.1", restart=60, seen=lambda it, key, *_: it.ends_of_rib and late.append(key))
    time.sleep(2)
    if HOW == "lone":
        return ["one node's pause was taken for a restart"] * bool(lab.log("has restarted") or not client.ends_of_rib)
    feed = connect("198.18.1.1", password="secret")
    if client.updates:
        return ["the client was served before the known peer had sent its table"]
    routes = table(feed)
    began = time.monotonic()
    background(feed.send, routes)
    if HOW == "power":
        lab.fault("kill", "leader")
    assert wait_for(lambda: client.ends_of_rib and len(client.table) == PREFIXES, 60)
    say(f"End-of-RIB came {time.monotonic() - began:.2f} s after the table had begun")
    return [f"{len(late)} routes came after End-of-RIB"] * bool(late)


run_lab(check, config("graceful_restart = true", 'password = "secret"'), seconds=150)
