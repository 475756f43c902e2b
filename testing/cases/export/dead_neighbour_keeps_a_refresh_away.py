#!/usr/bin/env python3
"""Two routers lose power together, and one of them boots again. It has kept nothing. It is sent its table, but no End-of-RIB,
and its ROUTE-REFRESH goes unanswered, until `deferral_time` (180 s) is over. The cluster had no fault.

Promises: B3 (a client that opens its import filter lacks the routes), G15, H8 (only an outage of the cluster defers).
Cause (read): `Withholding::of` (sessions/partition/withholding.rs) holds End-of-RIB back for the dead router, and export
begins no refresh while it owes End-of-RIB.

HOW=power: their kernels fall silent too, as in an outage. End-of-RIB is then due within the 30 s of P3.
CONTROL=1: the other router stays.
"""

import os
import time

from common import config
from restarts import CONTROL, connect, keys, until
from speakers import V4, run_lab, settle

ROUTES, LOSES_POWER = keys(100), os.environ.get("HOW") == "power"


def check(lab):
    assert settle(lab)
    feed, other, client = connect("198.18.1.1", restart=None), connect("198.19.0.2", restart=None), connect("198.19.0.1")
    feed.load(ROUTES)
    other.load(ROUTES[:1], length=3)
    assert until(lambda: len(client.table) == len(ROUTES), 20)
    time.sleep(2)
    client.speaks, other.speaks = False, CONTROL
    if LOSES_POWER:
        for it in [client] + [other] * (not CONTROL):
            lab.fault("lose", 100, "all", "port=peers", "way=in", f"peer={it.address}/32")
    assert until(lambda: client.ended and (CONTROL or other.ended), 20)
    time.sleep(3)
    if LOSES_POWER:
        lab.fault("heal")
    client = connect(client.address, f_bit=False)
    due = time.monotonic() + 30
    client.end_of_rib(V4)
    assert until(lambda: len(client.table) == len(ROUTES), 20)
    time.sleep(2)
    client.table.clear()
    client.refresh(V4)
    is_answered = until(lambda: len(client.table) == len(ROUTES), 40)
    if LOSES_POWER:
        until(lambda: client.ends_of_rib, due - time.monotonic())
        print(f"End-of-RIB was awaited for {30 - due + time.monotonic():.1f} s")
    assert not client.ended
    found = [f"40 s after its ROUTE-REFRESH, the client has been sent {len(client.table)} of {len(ROUTES)} routes"] * (not is_answered)
    return found + ["it has no End-of-RIB"] * (not client.ends_of_rib)


run_lab(check, config("graceful_restart = true"), seconds=120)
