#!/usr/bin/env python3
"""Bug 928 in one direction. For 8 s the cluster's packets are lost beyond the gateway. Two real BIRDs with `bfd graceful` and a hold time
of 90 s close their sessions. The client keeps its routes and returns first, and End-of-RIB takes them all before the source is back.

Promise: H7, as for bug 928.
Cause (read): BIRD closes the connection without a BFD packet that says Down. We heard it until then, so `Session::silence`
(sessions/session/table.rs) has nothing, although our data had gone unacknowledged, and no outage is noted.
It shows only in some runs: if a Down arrives before the close, the client waits as it should.

CONTROL=1: packets are lost in both directions.
"""

import time

from reports import EDGES, Bird, Cluster, group, needs, network, until
from wiring import CONTROL, main

BIRD = """protocol bfd { debug { events }; multihop { interval 300 ms; multiplier 5; }; }
protocol static { ipv4; %s }
protocol bgp up { debug { events }; local 198.19.0.%d as 65000; neighbor 198.18.0.1 as 65000; multihop; bfd graceful;
    error wait time 1, 1; %s ipv4 { import all; export all; }; }"""
GROUP = "graceful_restart = true\nlong_lived_stale_time = 14_400\nhold_time = 90\nbfd.enabled = true"


def check(net):
    def count():
        return client("show route").count("20.0.")

    network(net)
    reflector = Cluster(net, 1, group("edges", "client", "ipv4", EDGES, GROUP))
    reflector.settle()
    routes = "".join(f"route 20.0.{n}.0/24 blackhole;" for n in range(100))
    source = Bird(net, 1, BIRD % (routes, 1, "graceful restart off; connect delay time 20;"))
    client = Bird(net, 2, BIRD % ("", 2, "graceful restart on; long lived graceful restart on; connect delay time 1;"))
    assert until(lambda: count() == 100 and all(" Up " in it("show bfd sessions") for it in (source, client)), 40)
    time.sleep(3)
    rules = ["ip daddr 198.19.0.0/16"] + ["ip saddr 198.19.0.0/16"] * CONTROL
    net.sh("r", "nft add table ip f; nft 'add chain ip f f { type filter hook forward priority 0; }'")
    net.sh("r", ";".join(f"nft add rule ip f f {it} drop" for it in rules))
    time.sleep(8)
    assert count() == 100 and "Established" not in client("show protocols") + source("show protocols")
    net.sh("r", "nft delete table ip f")
    has_lost = until(lambda: count() < 100, 30)
    print(*reflector.log("BFD|session|connection|outage")[-10:], *client.output().splitlines()[-6:], sep="\n")
    return [f"back before the source, the client has {count()} of the 100 routes that it had kept"] * has_lost


needs("bird", "nft")
main(check)
