#!/usr/bin/env python3
"""With `igp.kernel_table`, one node's fault moves best paths if that node's nearest link came up later than the PE's others.

BIRD's OSPF runs on the nodes. The first PE is at 40 through the core, and the second at 20. Half a minute later, one node's own link
to the first PE comes up (0), and the client rightly moves there. Another 35 s later that link fails. The client should be sent
nothing (K10), as in `kernel_cost_changes_with_its_writer.py`. CONTROL=1 has the link at its low cost from the beginning.
"""

import time

from connectors_lib import NODES, Ospf, until
from wiring import CONTROL, main


def check(net):
    links = {(node, "core"): 10 for node in NODES}
    igp = Ospf(net, {**links, ("core", "e1"): 40, ("core", "e2"): 20, ("n0", "e1"): 10})
    if not CONTROL:
        for state in "down", "up":
            # The PE restarts, and one of its links is late.
            net.sh(None, f"ip link set e1-ton0 down; ip link set e1-tocore {state}")
            igp.await_metrics("e1", [None if state == "down" else 40] * 3)
            time.sleep(2)
        time.sleep(31)
        net.sh(None, "ip link set e1-ton0 up")
    igp.await_metrics("e1", [0, 40, 40])
    assert until(lambda: igp.exit() == "e1", 20)
    time.sleep(35)
    igp.report("before the fault")
    updates = igp.client.updates
    net.sh(None, "ip link set n0-toe1 down")
    igp.await_metrics("e1", [40] * 3)
    time.sleep(3)
    igp.report("after one node's fault")
    return [f"one node's fault has moved the client to {igp.exit()}"] * (igp.client.updates != updates)


main(check, seconds=200)
