#!/usr/bin/env python3
"""Bug 1255 remains. A GoBGP 3.10 PE follows the manual, and has graceful restart on for IPv4 and "off in that family" for EVPN.
It still crashes when the cluster is lost.

Promises: H7, and that advice in docs/graceful-restart.md.
Cause: GoBGP keeps EVPN routes as stale whatever its own setting for the family, and `handleMacMobility` then follows a nil pointer.

CONTROL=1: graceful restart is off for the whole neighbour. OURS=1, which passes too: it is off in Stratus's group instead.
"""

from reports import *

ON = "mp-graceful-restart.config.enabled = true\nlong-lived-graceful-restart.config = { enabled = true, restart-time = 14400 }"
NEIGHBOUR = "graceful-restart.config = { enabled = true, long-lived-enabled = true }\n" * (not CONTROL)
UNICAST = '[[neighbors.afi-safis]]\nconfig.afi-safi-name = "ipv4-unicast"\n' + ON * (not CONTROL)
SETTINGS = "graceful_restart = true\nlong_lived_stale_time = 14_400\n" * (os.environ.get("OURS") != "1")


def check(net):
    network(net)
    reflector = Cluster(net, 1, group("edges", "client", "ipv4 evpn", EDGES, SETTINGS + "hold_time = 6"))
    reflector.settle()
    edges = [Gobgp(net, n, [reflector.address], ["l2vpn-evpn"], NEIGHBOUR + UNICAST, ON.replace("true", "false")) for n in (1, 2)]
    assert until(lambda: all(it.sessions() for it in edges), 30)
    for n, it in enumerate(edges, 1):
        it(f"global rib add -a evpn macadv 02:00:00:00:00:0{n} 10.0.0.{n} etag 0 label 10 rd 65000:{n} rt 65000:1 encap vxlan")
    assert until(lambda: "02:00:00:00:00:01" in edges[1]("global rib -a evpn"), 10)
    say(edges[1](f"neighbor {reflector.address}"))
    reflector.kill(*reflector.names)
    time.sleep(11)
    say(*re.findall(r"panic: .*|handleMacMobility", edges[1].output())[:2])
    return ["GoBGP crashed when its hold timer expired"] * (edges[1].process.poll() is not None)


needs("gobgpd")
main(check)
