#!/usr/bin/env python3
"""A VPN prefix that moves to another site is withdrawn from a slow client first, although its lowest target stays the same.

Each route has its VPN's target, and a higher one of its site. PEs 2 and 3 are in one site. PE 3 has other VPNs, which use the
same private addresses. PE 2 announces a VPN's prefixes. When TCP has acknowledged that, PE 1 withdraws its own. A client that
reads 60 KB/s has no route to them for a moment.

Promise: B8, as in bug 913. Before the fix of that bug, routes with the same lowest target had no such gap.
Cause: in `home_for` (crates/rib/src/loc_rib/siblings.rs), PE 3's route of another VPN gets as many votes as the route that is
being replaced, and the higher home wins.
CONTROL=1: PE 3 is in a site of its own."""

from caveats import *

VPNS, EACH, SITES = 120, 250, {1: 9001, 2: 9002, 3: 9003 if CONTROL else 9002}


def field(pe, vpn):
    rd = struct.pack("!HHHH", 0, OUR_AS, vpn, pe)
    return b"".join(bytes([112, 0, 1, 1]) + rd + bytes([10, vpn, n]) for n in range(EACH))


def check(lab):
    assert settle(lab)
    holders, gone, gaps = {}, {}, []

    def seen(_client, key, _path_id, found):
        pe, prefix = key[1][8], key[1][9:]
        if pe != 3:
            held = holders.setdefault(prefix, set())
            (held.add if found else held.discard)(pe)
            if not held:
                gone[prefix] = time.monotonic()
            elif prefix in gone:
                gaps.append(time.monotonic() - gone.pop(prefix))

    def has_all_from(pe):
        return sum(it == {pe} for it in list(holders.values())) == VPNS * EACH

    def announce(pe, vpn):
        pes[pe].send(reach(pes[pe], VPN, field(pe, vpn), attribute(0xC0, 16, target(1000 + vpn + 500 * (pe == 3)) + target(SITES[pe]))))
        assert wait_for(pes[pe].acknowledged, 20)

    pes = {n: connect(f"198.19.0.{n}", [VPN], hold=90) for n in SITES}
    for it in pes.values():
        it._take = lambda body: None
    client = connect("198.19.1.1", [VPN], hold=90, buffer=16384, seen=seen)
    for vpn in range(VPNS):
        announce(1, vpn)
        announce(3, vpn)
    assert until(lambda: len(client.table) == 2 * VPNS * EACH, 20)
    client.rate = 60_000
    for old, new in (1, 2), (2, 1), (1, 2):
        for vpn in range(VPNS):
            announce(new, vpn)
            pes[old].send(unreach(VPN, field(old, vpn)))
        assert until(lambda new=new: has_all_from(new), 40)
    said = f"{len(gaps)} of {3 * VPNS * EACH} moves left the client with no route, for up to {max(gaps, default=0):.3f} s"
    say(said)
    return [said] * bool(gaps)


run_lab(check, both_versions('families = ["vpnv4"]', hold=90), seconds=150)
