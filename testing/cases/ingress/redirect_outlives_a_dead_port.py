#!/usr/bin/env python3
"""Under `routed` steering, a peer is a host in a node's rack subnet, and the rack's Linux router sends redirects, as by default.
The nodes have a network of their own. That node's port to the rack fails while the peer is acknowledging UPDATEs. The session must go on.

Promise: G30 (P8). This is bug 1074 with a failed port instead of a failed node.
The router redirects the peer before BFD has failed, and the node cannot undo that through its dead port.
CONTROL=1: the router sends no redirects.
"""

import time

from common import wait_for
from shares import keys
from wiring import CONTROL, FAR, V4, ended, fabric, main, say


def check(net):
    text = fabric(net, inner=True) + '[[peer]]\naddress = "198.18.10.128/25"\ngroup = "clients"\n'
    if not CONTROL:
        net.sh("r0", "for it in all default nodes; do echo 1 >/proc/sys/net/ipv4/conf/$it/send_redirects; done")
    net.sh("r0", "ip route add 198.18.0.0/30 via 198.18.0.254")
    net.host("h")
    net.plug("h", "eth0", "rack0", "198.18.10.200/24")
    net.sh("h", "ip route add default via 198.18.10.1")
    net.peers_at("h", "198.18.10.128/25", local=False)
    net.boot(text, ["n0", "n1", "n2"])
    time.sleep(3)
    peers = [net.peer(it, (V4,), hold=36) for it in ["198.18.10.200", *FAR[:4]]]
    # A host follows a redirect only to an address that it has resolved. The router sends few, so the session is idle.
    net.sh("h", "bash -c 'echo >/dev/udp/198.18.10.11/9'")
    time.sleep(2)
    since = time.monotonic()
    net.sh(None, "ip link set n0-eth1 down")
    for at in range(20):
        peers[1 + at % 4].send(peers[1 + at % 4].announcement(keys(at, 1)))
        time.sleep(0.02)
    wait_for(lambda: any(it.ended for it in peers), 40)
    say("the host's route:", " ".join(net.sh("h", "ip route get 198.18.0.1").split()))
    print(net.ask("show", "cluster"))
    return ended(peers, since)


main(check)
