#!/usr/bin/env python3
"""Beside slow clients, a restarted node takes minutes to become a standby again.

Six hundred clients hold 200,000 routes, and stop reading one after another under churn. Then half of the routes
change, the others go, and a node restarts. The cluster must settle within 30 s. Afterwards twenty of the clients
read on, some of them from the restarted node, and must end with the table of a client that always read.

CONTROL=1: the clients stop reading all at once.
ONE_ORIGIN=1: one AS originates all routes, by long paths.
"""

import os
import time

from common import Peer, message, update, wait_for
from shares import keys
from speakers import both_versions, run_lab, say, settle

ROUTES, CLIENTS, CHECKED = 200_000, 600, 20
CONTROL = os.environ.get("CONTROL") == "1"
ONE_ORIGIN = os.environ.get("ONE_ORIGIN") == "1"


def field(first, count):
    return b"".join(it[1] for it in keys(first, count))


def table(feed, first, count, together=5, length=0):
    """Each UPDATE has an AS of its own."""
    messages = []
    for at in range(first, first + count, together):
        attributes = feed.attributes(path=[feed.asn] * (1 + length) + [100_000 + at] + [99_999] * ONE_ORIGIN)
        messages.append(update(attributes, field(at, together)))
    return b"".join(messages)


def check(lab):
    feed, prompt = Peer("198.18.1.1", ipv6=False), Peer("198.19.9.1", ipv6=False)
    feed.send(table(feed, 0, ROUTES, together=200, length=200 * ONE_ORIGIN))
    assert wait_for(lambda: len(prompt.routes) == ROUTES, 60), "no table"
    addresses = [f"198.19.{n // 250}.{n % 250 + 1}" for n in range(CLIENTS)]
    clients = [Peer(it, ipv6=False, keep=n < CHECKED, buffer=8192) for n, it in enumerate(addresses)]
    assert wait_for(lambda: all(it.received > 4 * ROUTES for it in clients), 60), "no first tables"
    say("all have their tables")
    time.sleep(2)
    for n, client in enumerate(clients):
        client.reads = False
        if not CONTROL:
            feed.send(table(feed, n * 300, 300, together=30, length=200))
            time.sleep(0.02)
    feed.send(table(feed, 0, ROUTES // 2))
    for at in range(ROUTES // 2, ROUTES, 500):
        feed.send(message(2, (4 * 500).to_bytes(2, "big") + field(at, 500) + bytes(2)))
    assert wait_for(lambda: len(prompt.routes) == ROUTES // 2, 60), "the changes did not come"
    say("all are behind")
    lab.fault("kill", 3)
    time.sleep(2)
    lab.fault("restart", 3)
    began = time.monotonic()
    if not settle(lab, 30):
        return ["the cluster had not settled 30 s after the restart"]
    say(f"settled after {time.monotonic() - began:.1f} s")
    for client in clients[:CHECKED]:
        client.reads = True
    if not wait_for(lambda: all(it.routes == prompt.routes for it in clients[:CHECKED]), 30):
        wrong = [(len(it.routes), it.received, it.ended) for it in clients[:CHECKED] if it.routes != prompt.routes]
        return [f"clients that read on have wrong tables (routes, bytes read, end): {wrong}"]
    return [f"the session of {it.address} ended: {it.ended}" for it in [feed, prompt, *clients] if it.ended][:3]


run_lab(check, both_versions(rest="[memory]\nbudget_mib = 4096\n", hold=90), nodes=5, seconds=240)
