#!/usr/bin/env python3
"""A GoBGP 3.10 PE whose group is sent memberships crashes when another peer asks for all routes.

The other peer is a core reflector that sends the default membership, as Stratus itself does. The PE must go on running,
and must send its VRF's route, for which nothing but that membership asks.

Promise: G20 (nothing that a peer sends costs another its session).

REMEDY=1 leaves `rt-constrain` out of the PE's group, as docs/families.md advises. REMEDY=software names its software instead.
CONTROL=1 has the core ask only for that VRF's route target.
"""

from reports import *

WISH = b"\x60" + struct.pack("!I", 65000) + target(1) if CONTROL else b"\0"


def check(net):
    network(net)
    own_group = group("gobgp", "client", "vpnv4", ["198.19.0.1"]) if ENV("REMEDY") else ""
    if ENV("REMEDY") == "software":
        own_group = '[[peer]]\naddress = "198.19.0.1"\ngroup = "edges"\nsoftware = "gobgp-3.10"\n'
    reflector = Cluster(net, 1, own_group + group("edges", "client", "vpnv4 rt-constrain", EDGES, 'rt_constrain.send = "memberships"'))
    pe = Gobgp(net, 1, [reflector.address], ["l3vpn-ipv4-unicast", "rtc"])
    reflector.settle()
    assert until(pe.sessions, 30)
    pe("vrf add one rd 65000:1 rt import 65000:2 export 65000:1")
    pe("vrf one rib add 10.1.1.0/24")
    core = net.peer("198.19.1.1", (VPN, RTC))
    core.send(update(attribute(0x80, 14, struct.pack("!HBB4sB", *RTC, 4, core.id, 0) + WISH) + USUAL))
    has_route = until(lambda: route(VPN, "10.1.1.0/24") in core.table, 10)
    time.sleep(2)
    if pe.process.poll() is not None:
        print(pe.output()[-3000:])
        return ["GoBGP has crashed"]
    return ["the core was not sent the PE's route"] * (not has_route)


needs("gobgpd", "gobgp")
main(check, 90)
