#!/usr/bin/env python3
"""Bug 1345's fix takes a session that the operator has disabled for one that is about to return.

Two real BIRDs, a client and a source, are cut off for 13 s. Meanwhile the source's session is disabled (`birdc disable`). It has
another neighbour, so it still accepts our connections and closes them. The client returns at once, and keeps the source's routes
for 84 s.

Promise: B3.
Cause: in the first minute, each TCP connection that opened counted as a sign of the source's life.

CONTROL=1: the source has no other neighbour, so it stops listening.
"""

import time

from reports import EDGES, Bird, Cluster, group, needs, network, until
from wiring import CONTROL, main

BIRD = """protocol static { ipv4; %s }
protocol bgp up { local 198.19.0.%d as 65000; neighbor 198.18.0.1 as 65000; multihop; %s ipv4 { import all; export all; }; }"""
OTHER = "protocol bgp second { local 198.19.0.1 as 65000; neighbor 198.19.0.9 as 65000; multihop; passive; ipv4; }"
GROUP = "graceful_restart = true\nlong_lived_stale_time = 14_400\nhold_time = 9"
PATIENCE_S = 30


def check(net):
    def count():
        return client("show route").count("20.0.")

    network(net)
    Cluster(net, 1, group("edges", "client", "ipv4", EDGES, GROUP) + group("sources", "client", "ipv4", ["198.19.0.1"], "hold_time = 9")).settle()
    routes = "".join(f"route 20.0.{n}.0/24 blackhole;" for n in range(100))
    source = Bird(net, 1, BIRD % (routes, 1, "") + OTHER * (not CONTROL))
    client = Bird(net, 2, BIRD % ("", 2, "graceful restart on; long lived graceful restart on;"))
    assert until(lambda: count() == 100, 40)
    time.sleep(3)
    net.sh(None, "ip link set r-eth1 nomaster")
    time.sleep(13)
    source("disable up")
    net.sh(None, "ip link set r-eth1 master far")
    assert count() == 100 and until(lambda: "Established" in client("show protocols"), 30)
    since = time.monotonic()
    until(lambda: not count(), PATIENCE_S)
    print(seen := f"{time.monotonic() - since:.0f} s after its return, the client has {count()} routes of the disabled session")
    return [seen] * bool(count())


needs("bird")
main(check, 300)
