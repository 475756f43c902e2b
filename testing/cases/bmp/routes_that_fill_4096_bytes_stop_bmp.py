#!/usr/bin/env python3
"""Bug 1880. One peer's routes, whose attributes leave room for one prefix in 4,096 bytes, stop BMP and cost its speaker memory.

A client with extended messages sends a million prefixes under one attribute. Each then takes an UPDATE of its own in BMP.
The collector must get the first fifth of a new dump, with no bug contained. ATTRIBUTE_BYTES=5000 is the control.
"""

from sizes import *

BUDGET, ROUTES, ATTRIBUTE_BYTES = 1024, 1_000_000, setting("ATTRIBUTE_BYTES", 4030)


def check(lab):
    peer, more = Plain("198.19.1.1", [V4], more=EXTENDED), attribute(0xC0, 200, bytes(ATTRIBUTE_BYTES))
    keys = list(map(v4_route, range(ROUTES)))
    peer.send(b"".join(peer.reach(V4, b"".join(it), more) for it in pieces(keys, 5000)))
    assert peer.saved(), peer.ended
    collector = Collector()

    def bugs():
        time.sleep(0.2)
        return lab.log("contained a bug")

    def is_dumped():
        return lab.ask("show", "bmp")[0]["routes"] >= ROUTES // 5

    wait_for(lambda: bugs() or is_dumped(), 40)
    say(f"the collector has {collector.got:,} bytes")
    return bugs()[:1] or ["the collector has no routes"] * (not is_dumped())


run_lab(check, with_budget(BUDGET, rest=BMP(1790)), seconds=90)
