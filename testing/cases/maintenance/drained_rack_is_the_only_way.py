#!/usr/bin/env python3
"""Under `routed` steering, a drained node's rack is the only one that reaches the spine. The node is not brought back, and every session ends.

Three nodes in three racks, with a network of their own. n0 is drained, and runs. The other two racks then lose their links to the spine.

Promise: G30 (P8). This is bug 439 under `routed`.
Cause: probes between nodes all fail alike, so no fault is proven, and `State::last_resorts` in departures.rs needs one.
A drained node announces no route, so no peer's packet can show that its rack works.
CONTROL=1: n0 is not drained.
"""

import time

from wiring import CONTROL, FAR, V4, Load, ended, fabric, main


def check(net):
    net.boot(fabric(net, inner=True), ["n0", "n1", "n2"])
    time.sleep(3)
    load = Load(["198.19.0.1"], FAR[:8], families=(V4,), prefixes=5, rate=20, hold=30)
    load.start()
    assert CONTROL or net.stratus("n0", "node", "drain", "n0", seconds=40)[0] == 0
    time.sleep(3)
    since = time.monotonic()
    net.sh(None, "ip link set r1-spine down; ip link set r2-spine down")
    time.sleep(15)
    print(net.ask("show", "cluster"))
    time.sleep(30)
    return ended(load.sources + load.listeners, since)


main(check)
