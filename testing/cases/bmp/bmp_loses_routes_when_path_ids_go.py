#!/usr/bin/env python3
"""A BMP collector loses all routes of a peer that restarts gracefully and returns without ADD-PATH.

A peer sends 100 routes with path ids. It restarts, returns with ADD-PATH switched off, and sends the same routes and
End-of-RIB. Clients keep all 100. The collector is sent a withdrawal of each, before and after policy, and lacks them for
good, while `show bmp` says `up`.

Promises: M1 (collectors get the tables) and M3 (the statistics give the route counts).

CONTROL=1: the peer returns with ADD-PATH, and other ids.
"""

import os
import time

from common import config, run
from connectors import Collector, announce, connect, until
from operating import cli, many, said
from speakers import V4, say

CONTROL = os.environ.get("CONTROL") == "1"
SOURCE = "198.19.0.1"
TEXT = config(clients="graceful_restart = true\nadd_path.receive = true", rest='[[bmp]]\naddress = "198.19.9.1:1790"\n')


def held(collector, has_ids):
    """How many routes the collector has before and after policy, since the source's last Peer Up."""
    about = [it for it in list(collector.streams[-1]) if it[1][22:26] == bytes([198, 19, 0, 1])] if collector.streams else []
    tables = [set(), set()]
    for kind, body in about[max((at for at, it in enumerate(about) if it[0] == 3), default=0) :]:
        if kind == 0:
            table, update = tables[body[1] >> 6 & 1], body[42 + 19 :]
            first = 2 + int.from_bytes(update[:2], "big")
            second = first + 2 + int.from_bytes(update[first : first + 2], "big")
            for field, change in (update[2:first], table.discard), (update[second:], table.add):
                size = 4 + 4 * has_ids
                for at in range(0, len(field), size):
                    change(field[at : at + size])
    return [len(it) for it in tables]


def check(lab):
    collector, keys = Collector(), many(100)
    client, source = connect("198.19.0.2"), connect(SOURCE, add_path=2, restart=60)
    announce(source, keys, "10.255.0.1", path_id=7)
    source.end_of_rib(V4)
    assert until(lambda: len(client.table) == 100 and held(collector, True) == [100, 100], 30)
    source.hang_up(True)
    time.sleep(2)
    source = connect(SOURCE, add_path=2 * CONTROL, restart=60, restarted=True)
    announce(source, keys, "10.255.0.1", path_id=8)
    time.sleep(1)
    source.end_of_rib(V4)
    time.sleep(3)
    until(lambda: held(collector, CONTROL) == [100, 100], 30)
    say(said(cli(lab, "show", "bmp")))
    assert len(client.table) == 100 and not source.ended and len(collector.streams) == 1
    before, after = held(collector, CONTROL)
    return [f"the collector has {before} of the peer's 100 routes before policy, and {after} after"] * (before + after != 200)


run(check, TEXT)
