#!/usr/bin/env python3
"""Bug 3343. Slow clients are in their first table during a hand-over. A later, ordinary event then has them closed.

The clients read 20 KB/s. `upgrade run` waits until the new nodes have room for what they lack, and succeeds. Then, by HOW:
`death` (the default, on five nodes): one node is killed;
`growth` (three nodes): a second upstream announces a table, with which routes take under a third of route memory.

CONTROL=1: the same with no hand-over. Promises: P1, and that no slow reader pays for what other peers announce.
"""

import os
import struct
import time

import speakers
import wiring
from common import attribute, wait_for
from speakers import V4, say
from two_clusters import connect
from upgrade import CONTROL, pair_of

HOW = os.environ.get("HOW", "death")
NODES, CLIENTS = (3, 12) if HOW == "growth" else (5, 21)
CLIENTS = int(os.environ.get("CLIENTS", CLIENTS))


def table(feed, first, count):
    def one(at):
        keys = [(V4, b"\x18" + (0x100000 + n * 40503 % 0x800000).to_bytes(3, "big")) for n in range(at, at + 2)]
        return feed.announcement(keys, attribute(0xC0, 32, struct.pack("!III", 64000, 0, at)), 4)

    return b"".join(map(one, range(first, first + count, 2)))


def count(peer, body):
    """The clients only count what they are sent."""
    peer.updates += 1


def percents(side):
    parts = "adj_ribs_in_bytes", "shards_bytes", "loc_rib_bytes"
    each = [it["stats"]["memory"] for it in side.state().get("nodes", []) if it.get("stats")]
    share = [(sum(it[part] for part in parts), it["session_buffers_bytes"], it["routes_budget_bytes"]) for it in each]
    return ", ".join(f"{100 * routes // room}%+{100 * output // room}%" for routes, output, room in share)


def check(net):
    pair = pair_of(net, "same", budget_mib=256, deferral_time=1, sizes=(NODES, NODES))
    pair.start()
    feed, second = (connect(net, f"198.19.0.{n}", [V4], hold=90) for n in (1, 2))
    feed.send(table(feed, 0, 40_000))
    time.sleep(2)
    clients = []
    for n in range(CLIENTS):
        clients.append(connect(net, f"198.19.10.{1 + n}", [V4], hold=90, buffer=8192))
        clients[-1].rate = 20_000
    time.sleep(3)
    refusal = [] if CONTROL else pair.hand_over()
    assert not refusal, refusal
    time.sleep(3)
    say("routes and output:", percents(pair.old))
    assert not any(it.ended for it in clients), "the hand-over itself has ended sessions"
    since = time.monotonic()
    if HOW == "growth":
        second.send(table(second, 40_000, 60_000))
    else:
        pair.old.kill(1)
    wait_for(lambda: time.sleep(0.2) or any(it.ended for it in clients) or net.log("held down"), 10)
    time.sleep(2)
    say("routes and output:", percents(pair.old))
    closed = net.log("held down")
    print(*closed[:2], sep="\n")
    return [f"{len(closed)} of {CLIENTS} clients were closed and held down"] * bool(closed) + wiring.ended([feed, second], since)


speakers.Speaker._take = count
wiring.main(check, 120)
