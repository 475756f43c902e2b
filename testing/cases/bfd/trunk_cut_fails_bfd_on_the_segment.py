#!/usr/bin/env python3
"""The segment has two switches. The ingress node and one more are on the first; the router, the `on_link` peers and the other
three nodes are on the second. The cable between them is cut. The address moves within a second, but BFD has by then closed the
live peers on the segment, and their routes are withdrawn.

Promises: H12, H16 and P8 (the fault drops the probes through the router too).

CONTROL=1: the ingress node is alone on its switch.
"""

import json
import time

from restarts import CONTROL, UP, Bfd, connect, keys, until
from wiring import LIBC, NEAR, ON_LINK, ended, main, second_switch, segment

NODES = [f"n{n}" for n in range(5)]


def at(host, make, *words, **options):
    with open("/proc/thread-self/ns/net") as here, open(f"/run/netns/{host}") as there:
        LIBC.setns(there.fileno(), 0)
        try:
            return make(*words, **options)
        finally:
            LIBC.setns(here.fileno(), 0)


def check(net):
    text = segment(net, len(NODES), f'gateways = ["198.18.0.254", "2001:db8::fe"]\non_link = {json.dumps(ON_LINK)}')
    second_switch(net)
    net.boot(text.replace('role = "client"', 'role = "client"\nhold_time = 90\nbfd.enabled = true'), NODES)
    sessions = [at("q", Bfd, it, port=3784) for it in NEAR[:6]]
    peers = [at("q", connect, it, hold=90, restart=None) for it in NEAR[:6]]
    for peer, key in zip(peers, keys(6)):
        peer.load([key])
    assert until(lambda: all(it.state == UP for it in sessions), 15)
    entry = net.sh("q", "ip neighbour show 198.18.0.1").split()
    door = next(it for it in NODES if entry[entry.index("lladdr") + 1] in net.sh(it, "ip link show eth1"))
    apart = [door] + [NODES[NODES.index(door) - 1]] * (not CONTROL)
    net.sh(None, ";".join(f"ip link set {it}-eth1 master seg2" for it in apart))
    time.sleep(13)
    assert net.settle() and not any(it.ended for it in peers)
    began = time.monotonic()
    net.sh(None, "ip link set trunk down")
    time.sleep(12)
    print(apart, *net.log("moving the|BFD is down:|probes")[-10:], sep="\n")
    return ended(peers, began)


main(check)
