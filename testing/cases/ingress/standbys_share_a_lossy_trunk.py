#!/usr/bin/env python3
"""A switch's uplink loses some flows. A session whose three copies are all behind it ends, though most nodes reach its peer.

Seven nodes with a network of their own, and no zones. n1, n2 and n3 are on a second switch, and the other four on the
router's. The cable from that switch then drops what goes to half of the 64 clients, chosen by address, as a dead
member of a LAG does. No probe meets that.

FAULT=tcp: it drops all TCP, as a wrong ACL does.
CONTROL=1: n1, n3 and n5 are behind it instead, so each session has a copy elsewhere. CONTROL=2: it drops everything.
"""

from wiring import *

CLIENTS = [f"198.19.1.{1 + i}" for i in range(64)]
WHAT = "meta l4proto tcp" if os.environ.get("FAULT") == "tcp" else "ip daddr { " + ", ".join(CLIENTS[:32]) + " }"


def check(net):
    text = segment(net, 7, 'gateways = ["198.18.0.254", "2001:db8::fe"]')
    second_switch(net, *(f"n{n}-eth1" for n in ((1, 3, 5) if CONTROL else (1, 2, 3))))
    net.boot(text, [f"n{n}" for n in range(7)])
    peers = [net.peer(it) for it in CLIENTS]
    time.sleep(3)
    assert net.settle()
    net.sh(None, "nft add table bridge t; nft 'add chain bridge t c { type filter hook forward priority 0; }'")
    net.sh(None, f"nft 'add rule bridge t c iifname trunk {WHAT * (os.environ.get('CONTROL') != '2')} drop'")
    since = time.monotonic()
    time.sleep(6)
    print(net.stratus("n0", "show", "cluster")[1])
    time.sleep(12)
    return ended(peers, since)


main(check)
