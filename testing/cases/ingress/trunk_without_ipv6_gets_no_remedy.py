#!/usr/bin/env python3
"""A cable between two switches loses all IPv6, the cluster does nothing, and every IPv6 session ends.

Three nodes with a network of their own, and both gateways. n1 and n2 are on a second switch, and n0 is on the router's.
The cable between the switches then drops IPv6, neighbour discovery included. So n1 and n2 know that they have lost
their IPv6 gateway, and n0 still has it. All nodes stay connected each to each.

NODES=5: so many nodes, all but n0 behind the cable.
CONTROL=1: only n1, which holds the IPv6 door, is behind that cable. CONTROL=2: the cable drops everything.
"""

from wiring import *

NODES = int(os.environ.get("NODES", 3))


def check(net):
    text = segment(net, NODES, 'gateways = ["198.18.0.254", "2001:db8::fe"]')
    second_switch(net, *(f"n{n}-eth1" for n in range(1, 2 if os.environ.get("CONTROL") == "1" else NODES)))
    net.boot(text, [f"n{n}" for n in range(NODES)])
    peers = [net.peer(it) for it in FAR]
    time.sleep(3)
    assert net.settle()
    which = "" if os.environ.get("CONTROL") == "2" else "ether type ip6"
    net.sh(None, "nft add table bridge t; nft 'add chain bridge t c { type filter hook forward priority 0; }'")
    net.sh(None, ";".join(f"nft 'add rule bridge t c {way} trunk {which} drop'" for way in ("iifname", "oifname")))
    since = time.monotonic()
    time.sleep(7)
    print(net.stratus("n0", "show", "cluster")[1])
    time.sleep(23)
    print(*net.log("WARN|ERROR")[:12], sep="\n")
    return ended(peers, since)


main(check)
