#!/usr/bin/env python3
"""The cable between two switches of the peers' segment is cut, with peers on both sides. All nodes stay connected, on a network of their own.

n0, n1 and the `on_link` peers are on one switch. n2 and the router, with further peers behind it, are on the other. Every peer is still
reached by a node of the connected majority, so no session may end. HOW=versions has IPv6 on one side and IPv4 on the other.
HOW=newcomer: the first `on_link` peer connects during the cut. HOW=crowd: six more nodes are on the router's side.

Promises: G30 (P8).
CONTROL=1: only the peers behind the router have sessions."""

from wiring import *

HOW = os.environ.get("HOW")


def check(net):
    names = [f"n{it}" for it in range(9 if HOW == "crowd" else 3)]
    text = segment(net, len(names), f'gateways = ["198.18.0.254", "2001:db8::fe"]\non_link = {json.dumps(ON_LINK)}')
    second_switch(net, *(f"{it}-eth1" for it in names[2:]), "r-eth0")
    net.boot(text, names)
    near = NEAR[8:] if HOW == "versions" else NEAR[:8] * (HOW != "newcomer")
    peers = [net.peer(it) for it in FAR[:8] + near * (not CONTROL)]
    time.sleep(3)
    began = time.monotonic()
    net.sh(None, "ip link set trunk down")
    time.sleep(5)
    print(net.ask("show", "cluster"))
    if HOW == "newcomer":
        try:
            peers.append(net.peer(FAR[8] if CONTROL else NEAR[0], patience=20))
        except OSError as error:
            return [f"a peer beside two nodes in service cannot connect: {error}"]
    time.sleep(15)
    return ended(peers, began)


main(check)
