#!/usr/bin/env python3
"""Bug 928 with a real FRR 8.4 that has the manual's settings and was started in the last two minutes. After 13 s of outage beyond the
gateway it returns before the source, is sent End-of-RIB at once, and drops the route that it had kept.

Promise: H7, as for bug 928.
Cause: FRR sets Restart State in every OPEN for a while after its start. `Withholding::of` (sessions/partition/withholding.rs) takes that
for a restart of the peer's own, and does not let it wait (bug 1151).

PRESERVE=1: FRR has `preserve-fw-state`, which does not help. CONTROL=1: FRR has run for 130 s first.
"""

import os
import time

from reports import EDGES, Cluster, Frr, group, needs, network, until
from speakers import V4, route
from wiring import CONTROL, main

PRESERVE = os.environ.get("PRESERVE") == "1"
FRR = """router bgp 65000
 bgp router-id 198.19.0.1
 bgp graceful-restart
 bgp graceful-restart notification
 bgp long-lived-graceful-restart stale-time 14400
 neighbor 198.18.0.1 remote-as 65000
 neighbor 198.18.0.1 timers connect 1
"""


def check(net):
    def has_route():
        return "20.0.0.0/24" in frr("show bgp ipv4")

    network(net)
    settings = "graceful_restart = true\nlong_lived_stale_time = 14_400\nhold_time = 9"
    Cluster(net, 1, group("edges", "client", "ipv4", EDGES, settings)).settle()
    frr, source = Frr(net, 1, FRR + " bgp graceful-restart preserve-fw-state\n" * PRESERVE), net.peer("198.19.1.1", [V4])
    source.send(source.announcement([route(V4, "20.0.0.0/24")]))
    assert until(has_route, 20)
    time.sleep(130 if CONTROL else 3)
    net.sh(None, "ip link set r-eth1 nomaster")
    time.sleep(13)
    assert source.ended and frr.session()["bgpState"] != "Established" and has_route()
    net.sh(None, "ip link set r-eth1 master far")
    assert until(lambda: frr.session()["bgpState"] == "Established", 20)
    return ["back before the source, FRR has dropped the route that it had kept"] * until(lambda: not has_route(), 5)


needs("/usr/lib/frr/bgpd", "vtysh")
main(check, 240)
