#!/usr/bin/env python3
"""If all BGP-LS sessions end within a few seconds, "the last costs" are those of a part of the IGP, for as long as the feed is away.

Four areas of ten routers have two producers each, as the manual advises. All eight sessions end within four seconds, as
their hold timers would behind one broken link. No router fails. Clients lose the routes of half of the tracked PEs, and
`show igp` says that the costs stay as they are because "no peer sends BGP-LS routes".

Promise: K11 (the last costs stay while the feed is absent, and if over a third of the routers vanish). Each single step keeps
its letter, as the manual says "at once".

CONTROL=1: the sessions end together.
"""

import os
import time

from common import config, run
from connectors import Producer, igp, loopback, until
from demotion import announce, connect
from operating import cli, said
from speakers import V4, route, say

CONTROL = os.environ.get("CONTROL") == "1"
TEXT = config(clients='families = ["ipv4", "bgp-ls"]', rest='[igp]\nrouters = ["10.255.0.1"]\ntrack = ["10.255.0.0/16"]\n')


def check(lab):
    source, client = connect("198.19.0.1"), connect("198.19.0.2")
    producers = [Producer(f"198.19.8.{n}") for n in range(1, 9)]
    for n in range(1, 41):
        announce(source, [route(V4, f"20.0.{n}.0/24")], loopback(n))
        for it in producers[(n - 1) // 10 * 2 :][:2]:
            it.router(n)
            if n > 1:
                it.link(1, n)
    for it in producers:
        it.end()
    assert until(lambda: igp(lab)["routers"] == 40 and len(client.table) == 40, 30)
    time.sleep(3)
    for it in reversed(producers):
        it.peer.hang_up(True)
        time.sleep(0 if CONTROL else 0.5)
    time.sleep(2)
    until(lambda: len(client.table) == 40, 35)
    say(said(cli(lab, "show", "igp")))
    assert not client.ended and not source.ended
    return [f"35 s after the feed ended, the client has the routes of {len(client.table)} of 40 living PEs"] * (len(client.table) < 40)


run(check, TEXT)
