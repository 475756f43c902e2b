#!/usr/bin/env python3
"""While the only IPv6 peer is silent, a node that keeps failing is not damped, though every node reaches the peers.

Three nodes with a network of their own, eight peers over IPv4, and one over IPv6 with a hold time of 180 s. That one
loses its power, and a route is announced, so that there are bytes for it. n0 is then paused for 1 s whenever it is back
in service, seven times. After the seventh it should have to wait 20 s.

CONTROL=1: the IPv6 peer stays up.
"""

from wiring import *


def check(net):
    net.boot(segment(net, 3, 'gateways = ["198.18.0.254", "2001:db8::fe"]'), ["n0", "n1", "n2"])
    peers = [net.peer(it) for it in FAR[:8]]
    net.peer(FAR[8], hold=180)
    if not CONTROL:
        net.sh("p", "nft add table ip6 t; for h in input output; do nft \"add chain ip6 t $h { type filter hook $h priority 0; }\";"
                    "nft add rule ip6 t $h meta l4proto tcp drop; done")
    peers[0].send(peers[0].announcement([route(V4, "16.0.0.0/24")]))
    since, waits = time.monotonic(), []
    time.sleep(3)
    is_up = lambda: time.sleep(0.1) or re.search(r"^n0 +up", net.stratus("n1", "show", "cluster")[1], re.M)
    for _ in range(7):
        net.nodes["n0"].send_signal(signal.SIGSTOP)
        time.sleep(1)
        assert not is_up()
        net.nodes["n0"].send_signal(signal.SIGCONT)
        woken = time.monotonic()
        assert wait_for(is_up, 30)
        waits.append(round(time.monotonic() - woken, 1))
        time.sleep(1)
    say("n0 waited", waits)
    return ended(peers, since) + [f"after its seventh failure n0 waited only {waits[-1]} s"] * (waits[-1] < 10)


main(check)
