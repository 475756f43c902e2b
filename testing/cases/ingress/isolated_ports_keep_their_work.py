#!/usr/bin/env python3
"""The switch passes nothing between the nodes' ports, and the router sends no probe back. Doors carry the
peers' packets over the nodes' own links. After 15 s all peers are silent for 3 s. The cut is not to blame for that, so no node may lose its sessions.

DEAD=1: instead the only peer has no hold time, and dies at once. The cluster must come to rest.
"""

from wiring import *

DEAD = os.environ.get("DEAD") == "1"


def check(net):
    text = segment(net, 3, 'gateways = ["198.18.0.254", "2001:db8::fe"]')
    net.sh(None, ";".join(f"bridge link set dev n{n}-eth1 isolated on" for n in range(3)))
    net.sh("r", "nft -f " + net.write("rules", "table inet t {\nchain c { type filter hook forward priority 0; udp dport 3785 drop; }\n}\n"))
    net.configure(text)
    for n in range(3):
        net.start(f"n{n}")
    assert net.settle(40, whole=False)
    peers = [net.peer(FAR[0], hold=0)] if DEAD else [net.peer(it) for it in FAR]
    time.sleep(0 if DEAD else 15)
    began = time.monotonic()
    net.sh(None, "ip link set p-eth0 nomaster")
    if DEAD:
        # An idle peer is called for only after an outage.
        net.sh(None, "ip link set r-eth0 down; sleep 1; ip link set r-eth0 up; sleep 40")
    else:
        net.sh(None, "sleep 3; ip link set p-eth0 master far; sleep 5")
    print(*net.log("moving the|full role"), sep="\n")
    limited = [it["name"] for it in net.cluster()["nodes"] if it.get("remedy")]
    return ended(peers, began) + [f"{limited} have lost work"] * bool(limited) + ["not settled"] * (not net.settle(5, whole=False))


main(check)
