#!/usr/bin/env python3
"""When all nodes lose their IGP adjacency, `igp.kernel_table` keeps half of the last costs, and clients leave living exits.

BIRD's OSPF runs on the nodes, which hang on one router. The IGP has 20,000 loopbacks (LOOPBACKS). 500 prefixes each have a preferred path
and a backup, by two of them. OSPF is stopped on that router, so each node's BIRD deletes its routes, one by one.
"While no node has one, the last costs stay", so the client must be sent nothing. That is tried up to five times.
CONTROL=1 cuts off only one node.
"""

import os
import random
import time

from connectors import announce, next_hop
from connectors_lib import NODES, Ospf, until
from speakers import V4, route, say
from wiring import CONTROL, main

LOOPBACKS = [f"10.128.{n // 250}.{1 + n % 250}" for n in range(int(os.environ.get("LOOPBACKS", "20000")))]
PREFIXES = {route(V4, f"17.{n // 250}.{n % 250}.0/24"): random.Random(n).sample(LOOPBACKS, 2) for n in range(500)}


def check(net):
    igp = Ospf(net, {**{(node, "core"): 10 for node in NODES}, ("core", "e1"): 20, ("core", "e2"): 50}, LOOPBACKS)
    size = lambda node: net.sh(node, "ip route show table 100", check=False).count(" via ")
    wrong = lambda: sum(next_hop(igp.client, key) != hops[0] for key, hops in PREFIXES.items())
    for key, hops in PREFIXES.items():
        for source, hop, preference in zip(igp.sources, hops, (200, 100)):
            announce(source, [key], hop, preference)
    for attempt in range(1, 6):
        assert until(lambda: all(size(it) > len(LOOPBACKS) for it in NODES), 60), "OSPF does not converge"
        time.sleep(2)
        assert until(lambda: not wrong(), 20)
        updates = igp.client.updates
        net.sh(*((None, "ip link set n0-tocore down") if CONTROL else ("core", f"birdc -s {net.files}/core.ctl disable ospf1")))
        assert until(lambda: not any(map(size, NODES[: 1 if CONTROL else 3])), 30)
        time.sleep(3)
        say(f"outage {attempt}: {igp.client.updates - updates} UPDATEs, {wrong()} prefixes on their backups;", net.ask("show", "igp").splitlines()[0])
        if wrong():
            time.sleep(30)
            return [f"30 s later, {wrong()} of {len(PREFIXES)} prefixes are still on their backups"]
        net.sh(*((None, "ip link set n0-tocore up") if CONTROL else ("core", f"birdc -s {net.files}/core.ctl enable ospf1")))
    return []


main(check, seconds=175)
