#!/usr/bin/env python3
"""The nodes' ports are isolated from each other on their switch, and all reach the router. Peers' packets take the nodes' own links, and every node has sessions.
Then the link behind the router is gone for 3 s. Every node is as sound as before, so afterwards all must have work again, and each may be drained.

LONE=1: there is no outage, but the only peer, which has no hold time, dies. The work must not go round for ever. CONTROL=1: neither happens.
"""

from wiring import *

LONE = os.environ.get("LONE") == "1"


def check(net):
    net.boot(segment(net, 3, 'gateways = ["198.18.0.254", "2001:db8::fe"]'), ["n0", "n1", "n2"])
    peers = [net.peer(it, hold=0 if LONE else 9) for it in FAR[: 1 if LONE else 8]]
    if LONE and not CONTROL:
        net.sh(None, "ip link set p-eth0 nomaster")
    net.sh(None, ";".join(f"bridge link set dev n{n}-eth1 isolated on" for n in range(3)))
    time.sleep(5)
    began = time.monotonic()
    if not LONE and not CONTROL:
        net.sh(None, "ip link set p-eth0 nomaster; sleep 3; ip link set p-eth0 master far")
    time.sleep(30)
    shown, moves = net.ask("show", "cluster"), net.log("moving the sessions")
    print(*(it for it in shown.splitlines() if not it.startswith("Broken")), *moves[-4:], sep="\n")
    blamed = re.findall(r"Faulty: (\w+), because the segment", shown)
    return (ended(peers, began) + [f"30 s later the sound nodes {blamed} have no work"] * bool(blamed)
            + [f"sessions were moved off a node {len(moves)} times"] * (len(moves) > 6))


main(check)
