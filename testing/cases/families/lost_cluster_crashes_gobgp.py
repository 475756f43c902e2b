#!/usr/bin/env python3
"""A GoBGP 3.10 PE with EVPN and the manual's settings for graceful restart crashes when the cluster is lost, and so keeps no route.

Promises: H7 and F2.
Cause: GoBGP's `handleMacMobility` follows a nil pointer for a stale MAC route, if it has a MAC of its own. Stratus sends nothing wrong.

CONTROL=1: the PE has no MAC of its own.
"""

from reports import *

NEIGHBOUR = "graceful-restart.config = { enabled = true, long-lived-enabled = true }"
FAMILY = "mp-graceful-restart.config.enabled = true\nlong-lived-graceful-restart.config = { enabled = true, restart-time = 14400 }"


def check(net):
    network(net)
    reflector = Cluster(net, 1, group("edges", "client", "evpn", EDGES, "graceful_restart = true\nlong_lived_stale_time = 14_400\nhold_time = 6"))
    reflector.settle()
    edges = [Gobgp(net, n, [reflector.address], ["l2vpn-evpn"], NEIGHBOUR, FAMILY) for n in (1, 2)]
    assert until(lambda: all(it.sessions() for it in edges), 30)
    for n, it in enumerate(edges[: 1 if CONTROL else 2], 1):
        it(f"global rib add -a evpn macadv 02:00:00:00:00:0{n} 10.0.0.{n} etag 0 label 10 rd 65000:{n} rt 65000:1 encap vxlan")
    has_route = lambda: "02:00:00:00:00:01" in edges[1]("global rib -a evpn")
    assert until(has_route, 10)
    reflector.kill(*reflector.names)
    time.sleep(10)
    has_crashed = edges[1].process.poll() is not None
    assert has_crashed or has_route()
    say(*re.findall(r"panic: .*|handleMacMobility", edges[1].output())[:2])
    return ["GoBGP crashed when its hold timer expired"] * has_crashed


needs("gobgpd")
main(check)
