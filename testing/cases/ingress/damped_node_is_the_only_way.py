#!/usr/bin/env python3
"""A healthy node sits out its damping while it is the only one that reaches the peers, and every session ends.

Three nodes with a network of their own. n1 and n2 are on a second switch, and n0 is on the router's. n0 crashes seven
times, and is started again each time (FAULT=pause: it is paused instead). Two seconds after its last start, when it is
healthy and votes again, the cable between the switches is cut. All nodes stay connected each to each.

CONTROL=1: n0 fails only once.
"""

from wiring import *

FAULT = os.environ.get("FAULT", "crash")


def check(net):
    text = segment(net, 3, 'gateways = ["198.18.0.254", "2001:db8::fe"]')
    second_switch(net, "n1-eth1", "n2-eth1")
    net.boot(text, ["n0", "n1", "n2"])
    peers = [net.peer(it) for it in FAR]
    for _ in range(1 if CONTROL else 7):
        assert net.settle(40)
        if FAULT == "crash":
            net.nodes["n0"].kill()
            net.nodes["n0"].wait()
            time.sleep(0.5)
            net.start("n0")
        else:
            net.nodes["n0"].send_signal(signal.SIGSTOP)
            time.sleep(1)
            net.nodes["n0"].send_signal(signal.SIGCONT)
    time.sleep(2)
    assert not any(it.ended for it in peers)
    print(net.stratus("n1", "show", "cluster")[1])
    cut, since = time.strftime("%H:%M:%S", time.gmtime()), time.monotonic()
    net.sh(None, "ip link set trunk down")
    say("the cable is cut at", cut)
    wait_for(lambda: all(it.ended for it in peers), 20)
    print(*net.log("service|moving the")[-5:], sep="\n")
    return ended(peers, since)


main(check)
