#!/usr/bin/env python3
"""The layout of bug 284: n0, n1 and the `on_link` IPv6 peers are on one switch, n2 and the router on another, and there is a gateway for IPv4 alone.
The cable between the switches is cut. n0 and n1 are a connected majority that reaches every peer that has a session, so none may end (P8).

MODE=both: there is a gateway for IPv6 too. CONTROL=1: the router is on the first switch, so the cut leaves n2 alone.
"""

from wiring import *


def check(net):
    gateways = ["198.18.0.254"] + ["2001:db8::fe"] * (os.environ.get("MODE") == "both")
    text = segment(net, 3, f'gateways = {json.dumps(gateways)}\non_link = ["{ON_LINK[1]}"]')
    second_switch(net, "n2-eth1", *["r-eth0"] * (not CONTROL))
    net.boot(text, ["n0", "n1", "n2"])
    peers = [net.peer(it) for it in NEAR[8:]]
    time.sleep(3)
    began = time.monotonic()
    net.sh(None, "ip link set trunk down")
    time.sleep(5)
    print(net.ask("show", "cluster"))
    time.sleep(17)
    print(*net.log("moving the"), sep="\n")
    return ended(peers, began)


main(check)
