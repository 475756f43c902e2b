#!/usr/bin/env python3
"""An UPDATE that is treated as a withdrawal removes nothing if it has a new label, and clients keep the old one.

A PE announces a VPNv4, a labelled, an EVPN and a VPLS route with label 100. It announces them again with label 200 and a MED of three
bytes. The log says that they are treated as withdrawn, but clients keep all four with label 100, which the PE has given up.
Release 0.2.0 withdraws them. HOW=next-hop has the next hop 0.0.0.0 instead of that MED.

Promises: R19 (RFC 7606), R20, F9, B2, B3.

CONTROL=1 repeats label 100 in the malformed UPDATEs.
"""

from families import *

ROUTES = {
    VPN: lambda label: labelled("10.0.0.0/24", stack(label), rd(1)),
    LU4: lambda label: labelled("10.0.0.0/24", stack(label)),
    EVPN: lambda label: typed(5, rd(1) + bytes(14) + bytes([24, 10, 1, 1, 0]) + bytes(4) + stack(label)),
    VPLS: lambda label: struct.pack("!H", 17) + rd(1) + struct.pack("!HHH", 1, 1, 8) + stack(label),
}


def check(lab):
    assert settle(lab)
    pe, client = Router("198.19.0.1", ROUTES), Router("198.19.0.2", ROUTES)
    for family, with_label in ROUTES.items():
        pe.announce(family, with_label(100), targets(1))
    assert wait_for(lambda: len(client.rib) == len(ROUTES), 10)
    for family, with_label in ROUTES.items():
        again = with_label(100 if CONTROL else 200)
        if os.environ.get("HOW") == "next-hop":
            pe.announce(family, again, targets(1), hop="0.0.0.0")
        else:
            pe.announce(family, again, attribute(0x80, 4, bytes(3)) + targets(1))
    assert wait_for(pe.acknowledged, 5)
    wait_for(lambda: not client.rib, 31)
    print(*lab.log("withdrawn")[:2], sep="\n")
    assert not pe.ended and not client.ended
    return [f"after 30 s the client keeps the {NAMES[it]} route with its old label" for it in ROUTES if client.held(it) == [ROUTES[it](100)]]


run_lab(check, config(offer(*ROUTES)), seconds=70)
