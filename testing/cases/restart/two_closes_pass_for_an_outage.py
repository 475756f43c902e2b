#!/usr/bin/env python3
"""A client keeps a withdrawn route for `deferral_time` (180 s), because an unrelated peer closed its connection 3 s before it did.

Both have BFD, which stays up, and no packet is lost. A source closes for good, and the client is sent the withdrawal of its route.
3 s later the client resets its own connection, and is back after a second. A third peer has withdrawn a route meanwhile, which only
End-of-RIB can remove. That waits for the first source. Release 0.2.0 sends it at once.

Promises: B3, and docs/graceful-restart.md, by which End-of-RIB waits if a client and a source "fell silent together".

CONTROL=1: the two closes are 7 s apart.
"""

import time

from common import config, run
from restarts import CONTROL, UP, Bfd, connect, keys, until
from speakers import V4, settle


def check(lab):
    assert settle(lab)
    source, third = (connect(f"198.19.0.{n}", restart=None) for n in (1, 2))
    client = connect("198.19.0.3")
    sessions = [Bfd(it.address, multiplier=10) for it in (source, client)]
    source.load(keys(1))
    third.load(keys(1, 1))
    client.end_of_rib(V4)
    assert until(lambda: len(client.table) == 2 and client.ends_of_rib and all(it.state == UP for it in sessions), 20)
    time.sleep(2)
    source.hang_up()
    assert until(lambda: len(client.table) == 1, 1)
    time.sleep(7 if CONTROL else 3)
    client.hang_up(True)
    third.send(third.withdrawal(keys(1, 1)))
    time.sleep(1)
    client = connect(client.address)
    client.end_of_rib(V4)
    has_come = until(lambda: client.ends_of_rib, 40)
    assert not client.ended and not third.ended
    return ["40 s after its return the client has no End-of-RIB, and so keeps a withdrawn route"] * (not has_come)


run(check, config("graceful_restart = true\nbfd.enabled = true"))
