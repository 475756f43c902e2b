#!/usr/bin/env python3
"""The nodes' ports are isolated from each other, and all reach the router. The link behind the router is gone for 3 s, and comes back.
Later the port of one node, the one with most sessions, loses IPv6. The other two reach every peer, so no session may end (P8).

PORT=mute: it sends no IPv4 instead. CONTROL=1: there was no outage before.
"""

from wiring import *

RULES = {"six": "iifname @ ether type ip6 drop; oifname @ ether type ip6 drop;", "mute": "iifname @ ether type ip drop;"}[os.environ.get("PORT", "six")]


def check(net):
    net.boot(segment(net, 3, 'gateways = ["198.18.0.254", "2001:db8::fe"]'), ["n0", "n1", "n2"])
    peers = [net.peer(it, hold=9) for it in FAR]
    time.sleep(2)
    net.sh(None, ";".join(f"bridge link set dev n{n}-eth1 isolated on" for n in range(3)))
    time.sleep(5)
    if not CONTROL:
        net.sh(None, "ip link set p-eth0 nomaster; sleep 3; ip link set p-eth0 master far")
    time.sleep(6)
    assert not any(it.ended for it in peers)
    rows = re.findall(r"(?m)^(n\d) +up +\S+ +(\d+)", net.ask("show", "cluster"))
    name, began = max(rows, key=lambda it: int(it[1]))[0], time.monotonic()
    say(f"sessions: {rows}; the port of {name} fails")
    net.sh(None, "nft -f " + net.write("rules", f"table bridge t {{\nchain c {{ type filter hook forward priority 0; {RULES.replace('@', name + '-eth1')} }}\n}}\n"))
    time.sleep(14)
    print(*net.log("moving the|full role"), sep="\n")
    return ended(peers, began)


main(check)
