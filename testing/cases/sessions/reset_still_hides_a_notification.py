#!/usr/bin/env python3
"""A reset right behind a Cease still hides that Cease from the operator (bug 971).

A peer sends 2,000 routes, a Cease and a reset, 40 times over. Each time the collector's Peer Down is compared with the log.
Either names the Cease only if it has arrived, so a difference is a wrong report.

The peer has the N bit. BMP has the Cease, but the log, `events` and `show peer` say only "the peer reset the connection".

Promise: as for bug 971.

CONTROL=1: the reset comes half a second later.
"""

import time

from common import config, message, run
from connectors import Collector
from restarts import CONTROL, connect, keys, until
from speakers import settle

ROUNDS, PEER_DOWN, WITH_NOTIFICATION = 40, 2, 3


def check(lab):
    collector = Collector()
    assert settle(lab) and until(lambda: collector.streams, 30)
    for _ in range(ROUNDS):
        peer = connect("198.19.0.1")
        time.sleep(0.2)
        peer.load(keys(2000))
        peer.send(message(3, b"\6\4"))
        time.sleep(0.5 * CONTROL)
        if not peer.ended:
            peer.hang_up(True)
        time.sleep(0.3)
    time.sleep(1)
    reported = [body[42] == WITH_NOTIFICATION for kind, body in collector.streams[-1] if kind == PEER_DOWN]
    logged = ["received cease" in it for it in lab.log("received cease|the peer reset the connection")]
    print(f"of {ROUNDS} Ceases, BMP has {sum(reported)} and the log {sum(logged)}")
    assert len(reported) == ROUNDS <= len(logged)
    return ["BMP and the log disagree on why sessions ended"] * (sum(reported) > sum(logged))


run(check, config("graceful_restart = true", rest='[[bmp]]\naddress = "198.19.9.1:1790"\ntables = []\n'))
