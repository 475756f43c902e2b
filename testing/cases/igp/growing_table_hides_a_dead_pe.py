#!/usr/bin/env python3
"""With `igp.kernel_table`, a dead PE stays best for as long as the table slowly grows.

BIRD's OSPF runs on the nodes. Four new host routes a second come into each node's table, as from subscribers that log in.
The first PE's link fails. docs/igp.md has a loss count once two reads agree, or after 2 s (K4, K10).
CONTROL=1 adds no routes.
"""

import time

from connectors_lib import NODES, Ospf, until
from speakers import say
from wiring import CONTROL, main

GROW = """for n in $(seq 1 250); do
    ip route add 10.130.0.$n/32 via 10.7.{}.2 table 100 proto isis rtt 65600; sleep 0.2
done"""


def check(net):
    links = {(node, "core"): 10 for node in NODES}
    igp = Ospf(net, {**links, ("core", "e1"): 20, ("core", "e2"): 50})
    assert until(lambda: igp.exit() == "e1", 20)
    for number, node in enumerate(NODES * (not CONTROL)):
        net.spawn(node, "grow", "sh", "-c", GROW.format(number))
    time.sleep(3)
    net.sh(None, "ip link set e1-tocore down")
    igp.await_metrics("e1", [None] * 3)
    began = time.monotonic()
    assert until(lambda: igp.exit() == "e2", 80)
    took = time.monotonic() - began
    say(f"the client has followed after {took:.1f} s", net.log("RTNETLINK|Error:")[:1])
    return [f"the client kept the dead PE for {took:.0f} s after it had left every node's table"] * (took > 5)


main(check, seconds=150)
