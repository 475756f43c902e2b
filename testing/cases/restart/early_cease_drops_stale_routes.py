#!/usr/bin/env python3
"""A Cease that is no Hard Reset ends all of a restarting peer's routes, if it arrives before the OPEN has been parsed.

Both sides have the N bit. The peer restarts, calls, and reads the cluster's OPEN. It sends OPEN and KEEPALIVE, and right
behind them Cease "connection collision", as a router does that prefers a crossing call. The connection is not reset. Clients
lose all 100 routes 2 s into a Restart Time of 120. Two Stratus clusters that called each other were seen to take this path.

Promise: H2 (with the N bit on both sides, only a Hard Reset withdraws the routes).

CONTROL=1: the Cease comes half a second later.
"""

import os
import socket
import struct
import time

from common import OUR_AS, SERVICE, config, message, run
from restarts import capabilities, connect, keys, until
from speakers import V4

CONTROL = os.environ.get("CONTROL") == "1"
SOURCE, CEASE = "198.19.0.1", message(3, bytes([6, 7]))


def check(lab):
    client, source = connect("198.19.0.2"), connect(SOURCE, restart=120)
    source.load(keys(100))
    source.end_of_rib(V4)
    assert until(lambda: len(client.table) == 100, 20)
    source.hang_up(True)
    time.sleep(2)
    assert len(client.table) == 100
    line = socket.create_connection((SERVICE, 179), 5, (SOURCE, 0))
    assert line.recv(4096)[18] == 1
    offers = bytes([1, 4, 0, 1, 0, 1]) + struct.pack("!BBI", 65, 4, OUR_AS) + capabilities(restart=120, r_bit=True)
    head = struct.pack("!BHH4sBBB", 4, OUR_AS, 9, source.id, len(offers) + 2, 2, len(offers))
    line.sendall(message(1, head + offers) + message(4) + CEASE * (not CONTROL))
    if CONTROL:
        time.sleep(0.5)
        line.sendall(CEASE)
    time.sleep(5)
    print(*lab.log(SOURCE)[-3:], sep="\n")
    assert not client.ended and lab.log("received cease: connection collision")
    return [f"the client has {len(client.table)} of the restarting peer's 100 routes"] * (len(client.table) < 100)


run(check, config(clients="graceful_restart = true"))
