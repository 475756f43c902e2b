#!/usr/bin/env python3
"""The segment has two switches: n0 and n1 are on one, n2 and the router on the other. The nodes' own links are on another network.
The cable between the switches stops passing IPv4, as behind a wrong ACL; ARP passes. n2 is sound and reaches every peer, so no session may end (P8).

MODE=in: only the way towards n0 and n1 loses IPv4. MODE=ports: the ports of n0 and n1 lose it in both directions (bug 286 with `way=both`).
CONTROL=1: the cable loses ARP too. Then all work moves to n2.
"""

from wiring import *

WAYS = {"both": ["iifname trunk", "oifname trunk"], "in": ["iifname trunk"],
        "ports": [f"{way}ifname n{n}-eth1" for way in "io" for n in (0, 1)]}[os.environ.get("MODE", "both")]


def check(net):
    text = segment(net, 3, 'gateways = ["198.18.0.254", "2001:db8::fe"]')
    second_switch(net, "n2-eth1", "r-eth0")
    net.boot(text, ["n0", "n1", "n2"])
    peers = [net.peer(it) for it in FAR[:8]]
    time.sleep(3)
    began = time.monotonic()
    rules = "".join(f"{it} {'' if CONTROL else 'ether type ip'} drop;" for it in WAYS)
    net.sh(None, "nft -f " + net.write("rules", f"table bridge t {{\nchain c {{ type filter hook forward priority 0; {rules} }}\n}}\n"))
    time.sleep(5)
    print(net.ask("show", "cluster"))
    time.sleep(15)
    print(*net.log("moving the"), sep="\n")
    return ended(peers, began)


main(check)
