#!/usr/bin/env python3
"""A session that outlives an loss of carrier is sent nothing more, if it was still in its first table.

A client with graceful restart and a hold time of 90 s is reading its first table when all nodes lose carrier for 15 s. It
and the feed keep their sessions; one peer with a hold time of 9 s loses its own, and does not call again at once. The
feed then withdraws a route that the client has been sent. 40 s later the client still has that route, and lacks most of
the table. A client beside it, whose table was complete, gets the withdrawal at once.

Promises: H8 (graceful-restart.md: "sessions that survived are served at once"); B3.
Control: CONTROL=1 lets the client finish its table before the outage.
"""

import time

from common import config, run, wait_for
from record import CONTROL, V4, A, Router, ip, key

ROUTES = [key(V4, f"{20 + n // 250}.{n % 250}.0.0/24") for n in range(20_000)]


def check(lab):
    feed, hasty = Router("198.18.1.1", 64001, hold=90).open(), Router("198.18.1.2", 64002, hold=9).open()
    hasty.may_end = True
    hasty.send(hasty.announce([key(V4, "19.0.0.0/24")], A(path=(64002,), hop=ip("10.0.0.2"))))
    feed.send(b"".join(feed.announce([k], A(path=(64001, 100_000 + n), hop=ip("10.0.0.1"), comms=tuple(range(1, 20)))) for n, k in enumerate(ROUTES)))
    old = Router("198.19.0.1", restart=120, hold=90).open()
    old.end_of_rib()
    assert wait_for(lambda: len(old.table) > len(ROUTES), 30)
    time.sleep(12)
    new = Router("198.19.0.2", restart=120, hold=90, buffer=65536)
    new.pace = 0 if CONTROL else 10_000
    new.open().end_of_rib()
    time.sleep(3)
    lab.fault("cut-peer-link", "all")
    time.sleep(15)
    assert hasty.ended
    hasty.close()
    lab.fault("heal")
    new.pace = 0
    time.sleep(15)
    gone = next(k for k in ROUTES if k in new.table)
    feed.send(feed.withdraw(gone))
    assert wait_for(lambda: gone not in old.table, 30)
    wait_for(lambda: gone not in new.table and new.ends[V4], 40)
    assert not (new.ended or old.ended or feed.ended) and hasty.ended
    missing = sum(k not in new.table for k in ROUTES if k != gone)
    return [f"the surviving client lacks {missing} of {len(ROUTES) - 1} routes"] * bool(missing) + ["it still has the withdrawn route"] * (gone in new.table)


run(check, config("graceful_restart = true").replace("hold_time = 9\n", "hold_time = 90\n"))
