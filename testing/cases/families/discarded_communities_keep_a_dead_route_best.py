#!/usr/bin/env python3
"""With `attributes.discard = [8]`, a dead peer's routes keep their full preference for the whole long-lived stale time.

An upstream's group strips COMMUNITIES. The upstream dies, and its Restart Time of 2 s runs out. Its routes do not get
LLGR_STALE. So 35 s later clients still hold the dead path although a live one exists, and a client without the
capability still holds the prefix that only the dead peer had. That lasts for the stale time, here an hour.

Promises: H5, after the Restart Time routes get "LLGR_STALE, which policy cannot remove"; H6; B3.
Control: CONTROL=1 strips the attribute with an import policy's `remove_attribute = [8]` instead.
"""

from common import config, run, wait_for
from record import CONTROL, STALE, V4, A, Router, brief, ip, key

SHARED, OWN = key(V4, "20.0.0.0/24"), key(V4, "20.1.0.0/24")
DEAD, LIVE = ip("10.0.0.1"), ip("10.0.0.2")


def check(lab):
    capable, plain = Router("198.19.0.1", restart=60, llgr=(V4,)).open(), Router("198.19.0.2").open()
    upstream, backup = Router("198.18.1.1", 64001, restart=2, llgr=(V4,)).open(), Router("198.18.1.2", 64002).open()
    upstream.send(upstream.announce([SHARED, OWN], A(path=(64001,), hop=DEAD)))
    upstream.end_of_rib()
    backup.send(backup.announce([SHARED], A(path=(64002, 7), hop=LIVE)))
    assert wait_for(lambda: all(len(it.table) == 2 and it.table[SHARED][0].hop == DEAD for it in (capable, plain)), 10)
    upstream.close("reset")

    def complaints():
        found = [f"{it.address} still has the dead path: {brief(a)}" for it in (capable, plain) if (a := it.table[SHARED].get(0, A())).hop != LIVE]
        found += [f"{capable.address} has the dead peer's own prefix without LLGR_STALE"] * (STALE not in capable.table[OWN].get(0, A()).comms)
        return found + [f"{plain.address} lacks the capability, and still has the dead peer's own prefix"] * (OWN in plain.table)

    return [] if wait_for(lambda: not complaints(), 37) else complaints()


RESTART = "graceful_restart = true\nlong_lived_stale_time = 3600\n"
if CONTROL:
    run(check, config(RESTART, RESTART, "[[policy.any.term]]\nthen.remove_attribute = [8]"))
run(check, config(RESTART, RESTART + "attributes.discard = [8]"))
