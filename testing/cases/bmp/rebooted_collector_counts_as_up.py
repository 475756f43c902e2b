#!/usr/bin/env python3
"""A collector with `tables = []` that reboots is not called again, and `show bmp` says `up` with no lag.

Its machine loses the connection without a word, and listens again at once. Stratus has nothing to send it until some
session begins or ends, not even statistics. Until then the collector knows of no peer, and nothing tells the operator.
A quiet table with `statistics_interval = 0` should do the same.

Promises: M7 (`show bmp` and the metrics give the state) and M2.

CONTROL=1: the collector also gets the Loc-RIB, and so statistics.
"""

import os
import socket
import time

from common import config, run
from connectors import Collector, connect, until
from operating import cli, said
from speakers import say, settle

TABLES = '["loc-rib"]' if os.environ.get("CONTROL") == "1" else "[]"
TCP_REPAIR, PEER_UP = 19, 3


def check(lab):
    collector, peer = Collector(), connect("198.19.0.1")
    assert settle(lab) and until(lambda: collector.streams and any(it[0] == PEER_UP for it in collector.streams[-1]), 30)
    time.sleep(1)
    connection, count = collector.connection, len(collector.streams)
    # In repair mode a socket closes with neither FIN nor reset.
    connection.setsockopt(socket.IPPROTO_TCP, TCP_REPAIR, 1)
    connection.shutdown(socket.SHUT_RD)
    time.sleep(0.2)
    connection.close()
    is_back = until(lambda: len(collector.streams) > count, 70)
    shown = said(cli(lab, "show", "bmp"))
    say(shown)
    assert not peer.ended
    return ["70 s after its reboot the collector has no connection, and `show bmp` says up"] * (not is_back and " up " in shown)


run(check, config(rest=f'[[bmp]]\naddress = "198.19.9.1:1790"\ntables = {TABLES}\nstatistics_interval = 5\n'))
