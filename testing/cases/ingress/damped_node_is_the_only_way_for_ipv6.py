#!/usr/bin/env python3
"""A healthy node sits out its damping while it alone reaches the IPv6 peers, and all their sessions end.

As damped_node_is_the_only_way, but the cable to the switch of n1 and n2 drops only TCP over IPv6, as behind a wrong ACL, so probes pass.
Eight peers over IPv6 fall silent, and eight over IPv4 answer.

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
    net.sh(None, "nft add table bridge t; nft 'add chain bridge t c { type filter hook forward priority 0; }'")
    net.sh(None, ";".join(f"nft 'add rule bridge t c {w}ifname trunk ether type ip6 meta l4proto tcp drop'" for w in "io"))
    say("the ACL is set at", cut)
    wait_for(lambda: all(it.ended for it in peers), 20)
    print(*net.log("service|moving the")[-5:], sep="\n")
    return ended(peers, since)


main(check)
