#!/usr/bin/env python3
"""While one of three nodes is drained, a port that drops the peers' TCP gets its doors back at once, and sessions end.

Three nodes with a network of their own, and an ECMP door for each in both IP versions. n2 is drained. n1's port then
drops TCP both ways, as behind a wrong ACL, so probes pass. n0 and n2 reach every peer. One route keeps changing.

WAYS=o: the port drops only what it should receive. CONTROL=1: n2 is not drained.
"""

from wiring import *

DOORS = {"198.18.0.1/32": [f"198.18.0.{101 + i}" for i in range(3)], "2001:db8::1/128": [f"2001:db8::6{1 + i}" for i in range(3)]}


def check(net):
    text = segment(net, 3, f'gateways = ["198.18.0.254", "2001:db8::fe"]\ndoors = {json.dumps(sum(DOORS.values(), []))}')
    for service, doors in DOORS.items():
        net.sh("r", f"ip route add {service} " + " ".join(f"nexthop via {it} dev eth0" for it in doors))
    net.boot(text, ["n0", "n1", "n2"])
    load = Load(["198.19.0.1"], FAR, prefixes=1, rate=20)
    assert CONTROL or net.stratus("n2", "node", "drain", "n2")[0] == 0
    load.start()
    time.sleep(3)
    net.sh(None, "nft add table bridge t; nft 'add chain bridge t c { type filter hook forward priority 0; }'")
    net.sh(None, ";".join(f"nft 'add rule bridge t c {way}ifname n1-eth1 meta l4proto tcp drop'" for way in os.environ.get("WAYS", "io")))
    since = time.monotonic()
    time.sleep(40)
    print(*net.log("ingress addresses|role")[:12], sep="\n")
    return ended(load.sources + load.listeners, since)


main(check)
