#!/usr/bin/env python3
"""Bug 1886. The switch forwards multicast only to ports that have joined its group by MLD. The router's solicitation for the service address
must be answered, also after each node's death. Without an answer its entry is filled only by our next unsolicited advertisement, and is not REACHABLE.

CONTROL=1 has the switch flood."""

from wiring import *

NAMES = ["n0", "n1", "n2"]


def check(net):
    text = segment(net, 3, 'gateways = ["198.18.0.254", "2001:db8::fe"]')
    if not CONTROL:
        net.sh(None, "echo 0 >/proc/sys/net/ipv6/conf/seg/disable_ipv6; ip address add fe80::5/64 dev seg nodad")
        # The bridge heeds memberships once its querier has run for a response interval, so that is shortened first.
        net.sh(None, "ip link set seg type bridge mcast_query_response_interval 100 mcast_query_interval 300")
        net.sh(None, "ip link set seg type bridge mcast_snooping 1 mcast_querier 1")
        net.sh(None, ";".join(f"bridge link set dev {it}-eth1 mcast_flood off" for it in NAMES))
    net.boot(text, NAMES)
    time.sleep(2)
    peer, complaints = net.peer(FAR[8], hold=9), []
    for name in NAMES:
        net.nodes[name].kill()
        time.sleep(1)
        net.sh("r", "ip -6 neigh flush dev eth0")
        peer.send(message(4))
        time.sleep(0.2)
        say(entry := net.sh("r", f"ip -6 neigh show {SERVICE6}").strip())
        is_answered = "REACHABLE" in entry
        complaints += [f"without {name}, the router's solicitation got no answer"] * (not is_answered)
        net.start(name)
        assert net.settle()
    return complaints + ended([peer], 0)


main(check)
