#!/usr/bin/env python3
"""The router answers the nodes' ARP from 169.254.0.0/16 at first, and then stops doing so: strict reverse-path filtering is turned on.
Later the port of n0 loses everything for 1.5 s. It must have its work back within a few seconds. CONTROL=1: the router is left as it is."""

from wiring import *


def check(net):
    net.boot(segment(net, 3, 'gateways = ["198.18.0.254", "2001:db8::fe"]'), ["n0", "n1", "n2"])
    peers = [net.peer(it) for it in FAR[:8]]
    time.sleep(3)
    net.sh("r", f"echo {int(not CONTROL)} >/proc/sys/net/ipv4/conf/all/rp_filter")
    time.sleep(20)
    rules = "table bridge t {\nchain c { type filter hook forward priority 0; iifname n0-eth1 drop; oifname n0-eth1 drop; }\n}\n"
    net.sh(None, f"nft -f {net.write('rules', rules)}; sleep 1.5; nft delete table bridge t")
    began = time.monotonic()
    time.sleep(1)
    net.settle(65)
    waited = time.monotonic() - began
    print(*net.log("moving the|full role"), sep="\n")
    return ended(peers, began) + [f"n0 was without work for {waited:.0f} s after its port was mended"] * (waited > 10)


main(check)
