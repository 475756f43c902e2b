#!/usr/bin/env python3
"""With `igp.kernel_table`, a cost rises for good although the nearest node, which is sound, keeps its metric.

BIRD's OSPF runs on the nodes. One node has a link of its own to the first PE, as at a site of its own: the metrics are 0, 20 and 20,
and 50 for the second PE. The core's link to the first PE then gets the cost 500, so they are 0, 500 and 500. The lowest is still 0,
and a fresh cluster chooses the first PE, but the client is moved to the second (K10, P3).
Then that node's link flaps, which moves the client back: one node's fault changes best paths.
CONTROL=1 gives the core's link the cost 30.
"""

import time

from connectors_lib import NODES, Ospf, until
from wiring import CONTROL, main


def check(net):
    links = {(node, "core"): 10 for node in NODES}
    igp = Ospf(net, {**links, ("core", "e1"): 20, ("core", "e2"): 50, ("n0", "e1"): 10})
    igp.await_metrics("e1", [0, 20, 20])
    assert until(lambda: igp.exit() == "e1", 20)
    igp.report("at first")
    cost = 30 if CONTROL else 500
    igp.set_cost(("core", "e1"), cost)
    igp.await_metrics("e1", [0, cost, cost])
    time.sleep(35)
    igp.report("35 s after the rise")
    before = igp.exit()
    found = ["the client has the PE at 50, and not the one whose lowest metric is 0"] * (before != "e1")
    net.sh(None, "ip link set n0-toe1 down")
    igp.await_metrics("e1", [cost] * 3)
    time.sleep(1)
    net.sh(None, "ip link set n0-toe1 up")
    igp.await_metrics("e1", [0, cost, cost])
    time.sleep(13)
    igp.report("after a flap of one node's link")
    return found + ["a flap of one node's link has changed the exit"] * (igp.exit() != before)


main(check, seconds=170)
