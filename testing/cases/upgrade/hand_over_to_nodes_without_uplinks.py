#!/usr/bin/env python3
"""Bug 3346. Under `routed` steering, the routers accept the uplink of only one of the three new nodes, and the hand-over goes ahead.

docs/upgrade.md says that it is refused if a new node's uplink does not answer. If it is not refused, that one node is killed.
CONTROL=1: the routers accept none, which is refused. Promises: U5, and then P1.
"""

import time

import wiring
from speakers import V4, say
from two_clusters import connect
from upgrade import CONTROL, pair_of


def check(net):
    pair = pair_of(net, "routed", deferral_time=1)
    for rack in range(int(not CONTROL), 3):
        rule = f"ip saddr 198.18.1{rack}.12 tcp dport 179 reject with tcp reset;"
        net.sh(f"r{rack}", f"nft 'table inet bgp {{ chain c {{ type filter hook input priority 0; {rule} }}; }}'")
    pair.start()
    connect(net, "198.19.7.7", [V4]).hang_up(True)
    peers = [connect(net, f"198.19.0.{n}", [V4]) for n in range(1, 13)]
    time.sleep(2)
    if refusal := pair.hand_over():
        say(refusal)
        assert "no path" in refusal[0], refusal
        return []
    time.sleep(3)
    say(pair.old.do("show", "cluster")[1].split("NODE")[0])
    since = time.monotonic()
    pair.old.kill(0)
    time.sleep(12)
    return ["the sessions went to a cluster in which two nodes of three have no uplink"] + wiring.ended(peers, since)


wiring.main(check)
