#!/usr/bin/env python3
"""A drained node is the only one that reaches the peers. Every session ends, and `show cluster` says that they have moved.

Three nodes with a network of their own. n1 and n2 are on a second switch, and n0 is on the router's. n0 is drained, and
keeps running. Then the cable between the switches is cut. All nodes stay connected each to each.

With `shown`, only the answers are judged: no failure may be called harmless, and n0 must not be removed.
CONTROL=1: n0 is not drained.
"""

from wiring import *


def check(net):
    text = segment(net, 3, 'gateways = ["198.18.0.254", "2001:db8::fe"]')
    second_switch(net, "n1-eth1", "n2-eth1")
    net.boot(text, ["n0", "n1", "n2"])
    peers = [net.peer(it) for it in FAR]
    assert CONTROL or net.stratus("n0", "node", "drain", "n0")[0] == 0
    time.sleep(3)
    since = time.monotonic()
    net.sh(None, "ip link set trunk down")
    time.sleep(5)
    print(shown := net.stratus("n1", "show", "cluster")[1])
    counts = dict(re.findall(r"^(n\d) +\S+ +\S+ +(\d+)", shown, re.M))
    stayed = [it for it in re.findall(r"Faulty: (n\d),.*sessions have moved", shown) if counts[it] != "0"]
    if "shown" in sys.argv:
        is_removed = net.stratus("n1", "node", "remove", "n0")[0] == 0
        return [f"it says: {shown}"] * bool(stayed or "no more failures" not in shown) + ["n0 was removed"] * is_removed
    wait_for(lambda: all(it.ended for it in peers), 45)
    return ended(peers, since) + [f"`show cluster` says that the sessions of {it} have moved, and it has {counts[it]}" for it in stayed]


main(check)
