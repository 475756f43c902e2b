#!/usr/bin/env python3
"""BFD never finds a peer dead that dies just after it has reconnected in a graceful restart.

The peer's BFD (300 ms, three times) has the C bit, and stays up while its BGP restarts. The new session is established, and
the router dies before its next BFD packet. Its stale routes stay at their normal preference, 35 s later too. Only the hold
timer is left, and with the N bit the Restart Time follows that.

Promises: H11 (a dead peer is found after its detection time) and H15 (with the C bit its routes are withdrawn).

CONTROL=1: the router dies a second later.
"""

import os
import time

from common import config, run, wait_for
from restarts import UP, Bfd, command, connect, keys, until
from speakers import V4, settle

CONTROL = os.environ.get("CONTROL") == "1"
SOURCE = "198.19.0.1"


def check(lab):
    client, source = connect("198.19.0.2", hold=90, restart=None), connect(SOURCE, hold=90, restart=120)
    bfd = Bfd(SOURCE, interval=0.3, c_bit=True)
    source.load(keys(100))
    source.end_of_rib(V4)
    assert until(lambda: bfd.state == UP and len(client.table) == 100, 20) and settle(lab)
    time.sleep(1)
    source.hang_up(True)
    time.sleep(2)
    last = bfd.sent_at
    assert wait_for(lambda: bfd.sent_at > last, 2) and len(client.table) == 100
    source = connect(SOURCE, hold=90, restart=120, r_bit=True)
    time.sleep(1 if CONTROL else 0.02)
    assert bfd.state == UP and not bfd.downs
    bfd.answers = source.speaks = False
    is_gone = until(lambda: not client.table, 35)
    print(*(it for it in command(lab, "show", "peer", SOURCE).splitlines() if it.startswith(("State", "BFD"))), sep="\n")
    assert not client.ended
    return ["35 s after its BFD fell silent, the client still has the dead router's routes"] * (not is_gone)


run(check, config(clients="graceful_restart = true\nbfd.enabled = true").replace("hold_time = 9\n", ""))
