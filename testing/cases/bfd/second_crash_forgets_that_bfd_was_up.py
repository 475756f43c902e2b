#!/usr/bin/env python3
"""Bug 1119 if the dying router's connection is reset, as when its daemons are killed.

The peer's BFD (300 ms, three times) has the C bit, and stays up while its BGP restarts. The new session is established, and the
router dies before its next BFD packet. Its routes stay at their normal preference for the Restart Time, here 120 s.

Promises: H11, H15 (with the C bit its routes are withdrawn, "even if it was already restarting"), and bfd.md's "1 s late, or by
default 10 s late".
Cause (read): `Session::run_bfd` (sessions/session/liveness.rs) drops `former_bfd` with no verdict once the connection is gone.

FAILOVER=1: 4 s later the session's node crashes. `former_bfd` was not journalled, so the deadline was lost (bug 1515).
CONTROL=1: the router dies a second later.
"""

import os
import time

from common import config, run, wait_for
from restarts import CONTROL, UP, Bfd, connect, keys, until
from speakers import V4, settle

SOURCE = "198.19.0.1"


def check(lab):
    client, source = connect("198.19.0.2", hold=90, restart=None), connect(SOURCE, hold=90, restart=120)
    bfd = Bfd(SOURCE, interval=0.3, c_bit=True)
    source.load(keys(100))
    source.end_of_rib(V4)
    assert until(lambda: bfd.state == UP and len(client.table) == 100, 20) and settle(lab)
    owner = lab.ask("show", "peer", SOURCE)["owner"][1:]
    time.sleep(1)
    source.hang_up(True)
    time.sleep(2)
    last = bfd.sent_at
    assert wait_for(lambda: bfd.sent_at > last, 2) and len(client.table) == 100
    source = connect(SOURCE, hold=90, restart=120, r_bit=True)
    time.sleep(1 if CONTROL else 0.05)
    assert bfd.state == UP and not bfd.downs
    bfd.answers = False
    source.hang_up(True)
    if os.environ.get("FAILOVER"):
        time.sleep(4)
        lab.fault("crash", owner)
    is_gone = until(lambda: not client.table, 35)
    assert not client.ended
    return ["35 s after its BFD fell silent, the client still has the dead router's routes"] * (not is_gone)


run(check, config(clients="graceful_restart = true\nbfd.enabled = true").replace("hold_time = 9\n", ""))
