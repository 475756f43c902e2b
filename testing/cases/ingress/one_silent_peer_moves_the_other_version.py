#!/usr/bin/env python3
"""The cable to the switch of n0 and n1 loses all IP, and passes ARP and neighbour discovery (bug 286). The work has gone to n2, where it belongs.
Eight IPv6 peers with a hold time of 3 s are served there. Then the only IPv4 peer dies. That may move or end no other peer's session (P6, P8).

CONTROL=1: it lives.
"""

from wiring import *

RULES = "icmpv6 type { nd-neighbor-solicit, nd-neighbor-advert } accept;" + "".join(f"{way}ifname trunk ether type {{ ip, ip6 }} drop;" for way in "io")


def check(net):
    text = segment(net, 3, 'gateways = ["198.18.0.254", "2001:db8::fe"]')
    second_switch(net, "r-eth0", "n2-eth1")
    net.boot(text, ["n0", "n1", "n2"])
    first = [net.peer(FAR[0], hold=0), net.peer(FAR[8], hold=9)]
    time.sleep(3)
    net.sh(None, "nft -f " + net.write("rules", f"table bridge t {{\nchain c {{ type filter hook forward priority 0; {RULES} }}\n}}\n"))
    time.sleep(8)
    try:
        peers = first[1:] + [time.sleep(0.15) or net.peer(it, hold=3) for it in FAR[9:]]
    except TimeoutError:
        return ["the work has not gone to n2, so no peer gets in"]
    before, began = len(net.log("moving the sessions")), time.monotonic()
    if not CONTROL:
        net.sh("p", f"nft 'add table ip t; add chain ip t c {{ type filter hook output priority 0; }}; add rule ip t c ip saddr {FAR[0]} drop'")
    time.sleep(20)
    moves = net.log("moving the sessions")[before:]
    print(*moves[:6], sep="\n")
    return ended(peers, began) + [f"one dead peer had all sessions moved off a node {len(moves)} times"] * bool(moves)


main(check)
