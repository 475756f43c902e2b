#!/usr/bin/env python3
"""Two routers lose power together, and one of them boots again. It has kept nothing. It is sent its table, but no End-of-RIB,
and its ROUTE-REFRESH goes unanswered, until `deferral_time` (180 s) is over. The cluster had no fault.

Promises: B3 (a client that opens its import filter lacks the routes), G15, H8 (only an outage of the cluster defers).
Cause (read): `Withholding::of` (sessions/slot/withholding.rs) holds End-of-RIB back for the dead router, and export
begins no refresh while it owes End-of-RIB.

CONTROL=1: the other router stays.
"""

import time

from common import config
from restarts import CONTROL, connect, keys, until
from speakers import V4, run_lab, settle

ROUTES = keys(100)


def check(lab):
    assert settle(lab)
    feed, other, client = connect("198.18.1.1", restart=None), connect("198.19.0.2", restart=None), connect("198.19.0.1")
    feed.load(ROUTES)
    other.load(ROUTES[:1], length=3)
    assert until(lambda: len(client.table) == len(ROUTES), 20)
    time.sleep(2)
    client.speaks, other.speaks = False, CONTROL
    assert until(lambda: client.ended and (CONTROL or other.ended), 20)
    time.sleep(3)
    client = connect(client.address, f_bit=False)
    client.end_of_rib(V4)
    assert until(lambda: len(client.table) == len(ROUTES), 20)
    time.sleep(2)
    client.table.clear()
    client.refresh(V4)
    is_answered = until(lambda: len(client.table) == len(ROUTES), 40)
    assert not client.ended
    found = [f"40 s after its ROUTE-REFRESH, the client has been sent {len(client.table)} of {len(ROUTES)} routes"] * (not is_answered)
    return found + ["it has no End-of-RIB"] * (not client.ends_of_rib)


run_lab(check, config("graceful_restart = true"), seconds=120)
