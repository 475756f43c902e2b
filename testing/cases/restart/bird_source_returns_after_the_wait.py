#!/usr/bin/env python3
"""Bug 928 with two real BIRDs on their default timers. After 13 s of outage beyond the gateway, the client drops all routes that it
had kept, and lacks them until the source is back, although that lives and is in reach throughout.

Both have the manual's settings. The client returns at once, and the source stays out of reach for another 60 s. That is as long as
BIRD's `error wait time`, in which a source without long-lived graceful restart cannot be told from one that was shut down (bug 1513).

Promise: H7, as for bug 928.
Cause: BIRD lacks the N bit, so the expiry of our hold timer ended its routes, although it had asked for long-lived graceful restart.

CLIENT=frr or CLIENT=gobgp: the client is such a router. FRR has just started, so it sets Restart State.
RANGE=1: the source is in a range, so we do not dial it.
"""

import os
import re
import time

from reports import EDGES, Bird, Cluster, Frr, Gobgp, group, needs, network, until
from wiring import main

BIRD = """protocol static { ipv4; %s }
protocol bgp up { local 198.19.0.%d as 65000; neighbor 198.18.0.1 as 65000; multihop; %s ipv4 { import all; export all; }; }"""
KEEP = "graceful restart on; long lived graceful restart on;"
GROUP = "graceful_restart = true\nlong_lived_stale_time = 14_400\nhold_time = 9"
FRR = """router bgp 65000
 bgp router-id 198.19.0.2
 bgp graceful-restart
 bgp graceful-restart notification
 bgp long-lived-graceful-restart stale-time 14400
 neighbor 198.18.0.1 remote-as 65000
 neighbor 198.18.0.1 timers connect 1
"""
GOBGP = (
    "graceful-restart.config = { enabled = true, notification-enabled = true, long-lived-enabled = true }",
    "mp-graceful-restart.config.enabled = true\nlong-lived-graceful-restart.config = { enabled = true, restart-time = 14400 }",
)
START, ROUTES, SESSIONS = {
    "bird": (lambda net: Bird(net, 2, BIRD % ("", 2, KEEP)), "show route", "show protocols"),
    "frr": (lambda net: Frr(net, 2, FRR), "show bgp ipv4", "show bgp neighbors json"),
    "gobgp": (lambda net: Gobgp(net, 2, ["198.18.0.1"], ["ipv4-unicast"], *GOBGP), "global rib", "neighbor"),
}[os.environ.get("CLIENT", "bird")]


def check(net):
    def count():
        return client(ROUTES).count("20.0.")

    def has_session():
        return re.search(r'\bEstabl(ished)?\b(?!")|"bgpState": ?"Established"', client(SESSIONS))

    network(net)
    sources = group("sources", "client", "ipv4", ["198.19.0.0/31" if os.environ.get("RANGE") else "198.19.0.1"], GROUP)
    Cluster(net, 1, group("edges", "client", "ipv4", EDGES, GROUP) + sources).settle()
    routes = "".join(f"route 20.0.{n}.0/24 blackhole;" for n in range(100))
    source = Bird(net, 1, BIRD % (routes, 1, KEEP))
    client = START(net)
    assert until(lambda: count() == 100, 40)
    time.sleep(3)
    net.sh(None, "ip link set r-eth1 nomaster; ip link set pe1-eth0 nomaster")
    time.sleep(13)
    assert count() == 100 and "Established" not in source("show protocols")
    assert not has_session()
    net.sh(None, "ip link set r-eth1 master far")
    has_lost = until(lambda: count() < 100, 60)
    assert has_lost or has_session()
    net.sh(None, "ip link set pe1-eth0 master far")
    if not has_lost:
        assert until(lambda: count() < 100 or "Established" in source("show protocols"), 70)
        if not until(lambda: count() < 100, 5):
            return []
    since = time.monotonic()
    assert until(lambda: count() == 100, 70)
    return [f"the client dropped the routes that it had kept, and lacked them for {time.monotonic() - since:.0f} s"]


needs("bird")
main(check, 240)
