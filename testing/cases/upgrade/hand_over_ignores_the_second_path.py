#!/usr/bin/env python3
"""Every node of both clusters has a `second_address`. The first path's switch fails while the old cluster saves its release. Both clusters
keep all their nodes over the second path. But the old one is `released`, the new one stays `following` for as long as the switch is down,
and every session times out.

The window is the time of that save. Each fsync of the old nodes takes 50 ms here, through strace, so that the script can hit it.

Promises: D8, with `second_address` the first path's failure loses no node or session; U9, after the commit the new cluster takes over unaided.

CONTROL=1 lets the switch fail right after the command has ended."""

import os
import time

from common import wait_for
from speakers import V4, say
from two_clusters import connect
from upgrade import CONTROL, pair_of, slow_disks
from wiring import ended, main

os.environ["SECOND"] = "1"


def check(net):
    pair = pair_of(net, "apart")
    pair.start()
    sides = pair.old, pair.new
    peers = [connect(net, f"198.19.0.{n}", [V4]) for n in range(1, 13)]
    slow_disks(pair.old, 0.05)
    time.sleep(1)

    def fail(_=None):
        time.sleep(0.01)
        net.sh(None, "ip link set inner down")

    since = time.monotonic()
    if CONTROL:
        assert not pair.hand_over()
        fail()
    else:
        pair.hand_over("adopted", fail)
    wait_for(lambda: all(it.ended for it in peers), 15)
    for side in sides:
        state = side.state()
        say(state.get("duty"), [it["state"] for it in state.get("nodes", [])])
    return ended(peers, since)


main(check)
