#!/usr/bin/env python3
"""The cable between two switches of the peers' segment is cut, with peers on both sides. All nodes stay connected, on a network of their own.

n0, n1 and the `on_link` peers are on one switch. n2 and the router, with further peers behind it, are on the other. Every peer is still
reached by a node of the connected majority, so no session may end. HOW=versions has IPv6 on one side and IPv4 on the other.

Promises: G30 (P8).
CONTROL=1: only the peers behind the router have sessions."""

from wiring import *


def check(net):
    text = segment(net, 3, f'gateways = ["198.18.0.254", "2001:db8::fe"]\non_link = {json.dumps(ON_LINK)}')
    second_switch(net, "n2-eth1", "r-eth0")
    net.boot(text, ["n0", "n1", "n2"])
    near = NEAR[8:] if os.environ.get("HOW") == "versions" else NEAR[:8]
    peers = [net.peer(it) for it in FAR[:8] + near * (not CONTROL)]
    time.sleep(3)
    began = time.monotonic()
    net.sh(None, "ip link set trunk down")
    time.sleep(5)
    print(net.ask("show", "cluster"))
    time.sleep(15)
    return ended(peers, began)


main(check)
