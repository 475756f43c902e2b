#!/usr/bin/env python3
"""The port of n0 towards the peers is dead, but has a carrier. The switch of n1 and n2 then drops their carriers for 2.8 s, every ten seconds.
Each is an outage of all nodes' links to the peers for less than a third of the hold time, so no session may end (P8).

CONTROL=1: n0 has no carrier either.
"""

from wiring import *


def check(net):
    net.boot(segment(net, 3, 'gateways = ["198.18.0.254", "2001:db8::fe"]'), ["n0", "n1", "n2"])
    peers = [net.peer(it) for it in FAR]
    time.sleep(2)
    net.sh(None, f"ip link set n0-eth1 {'down' if CONTROL else 'nomaster'}")
    time.sleep(3)
    began = time.monotonic()
    for turn in range(7):
        net.sh(None, "ip link set n1-eth1 down; ip link set n2-eth1 down; sleep 2.8; ip link set n1-eth1 up; ip link set n2-eth1 up")
        time.sleep(7)
        say(f"outage {turn + 1}: the longest silence so far is {max(it.longest_silence for it in peers):.1f} s")
        if any(it.ended for it in peers):
            break
    print(*(it[11:] for it in net.log("moving the|full role")), sep="\n")
    return ended(peers, began)


main(check)
