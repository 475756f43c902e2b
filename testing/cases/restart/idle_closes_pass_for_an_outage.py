#!/usr/bin/env python3
"""Bug 1212 with the default hold time. No packet is lost, yet a client keeps a withdrawn route for `deferral_time` (180 s).

Two routers with BFD, which stays up, reset their connections a second apart. One restarts gracefully. It is back at once, and defers
its table as RFC 4724 lets it, for another neighbour of its own. Stratus keeps its routes, so nobody needs to wait for them. The other
is back after a second. A third peer has withdrawn a route meanwhile, which only End-of-RIB can remove.

Promises: B3, and graceful-restart.md, by which End-of-RIB waits if a client and a source "fell silent together".
Cause (read): `Session::note_ending` (sessions/session/table.rs) takes a close for silence if nothing was acknowledged for 4.5 s, also
if nothing was sent. KEEPALIVEs are 10 s apart. `Deferral::handle_loss` then awaits even a source whose routes we have kept.

CONTROL=1: both are sent an UPDATE just before they close.
"""

import time

from common import config, run
from restarts import CONTROL, UP, Bfd, connect, keys, until
from speakers import V4, settle


def check(lab):
    assert settle(lab)
    source, third, client = (connect(f"198.19.0.{n}", hold=90) for n in (1, 2, 3))
    sessions = [Bfd(it.address, multiplier=30) for it in (source, client)]
    source.load(keys(1))
    for it in source, third, client:
        it.end_of_rib(V4)
    assert until(lambda: client.ends_of_rib and all(it.state == UP for it in sessions), 20)
    time.sleep(2)
    third.load(keys(1, 1))
    assert until(lambda: len(client.table) == 2, 5)
    time.sleep(0.5 if CONTROL else 6)
    source.hang_up(True)
    time.sleep(1)
    source = connect(source.address, hold=90, r_bit=True)
    client.hang_up(True)
    third.send(third.withdrawal(keys(1, 1)))
    time.sleep(1)
    client = connect(client.address, hold=90)
    client.end_of_rib(V4)
    has_come = until(lambda: client.ends_of_rib, 45)
    assert not (client.ended or third.ended or source.ended or any(it.downs for it in sessions)) and len(client.table) == 1
    return ["45 s after its return the client has no End-of-RIB, and so keeps a withdrawn route"] * (not has_come)


run(check, config("graceful_restart = true\nbfd.enabled = true").replace("hold_time = 9\n", ""))
