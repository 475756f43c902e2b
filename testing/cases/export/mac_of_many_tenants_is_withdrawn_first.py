#!/usr/bin/env python3
"""A MAC that 16 or more tenants use moves to another PE, and a slow client is sent its withdrawal before its new route.

Hosts on trunks have the same MAC in each of their VLANs. Each VLAN is an EVI with one route target, the same on both PEs, and a
distinguisher for each PE. PE 2 announces a rack's MACs. When TCP has acknowledged that, PE 1 withdraws its own. A client that
reads 60 KB/s has no route to those MACs for seconds.

Promises: F5 and B8, as in bug 913. Before the fix of that bug, routes with equal targets had no such gap.
Cause: `Traits::of` (crates/rib/src/loc_rib/siblings.rs) takes the routes to one MAC for siblings whatever their tenant, so the first
16 all get the first tenant's home. The name is then full, so `home_for` gives their successors their own tenant's home.
CONTROL=1: each tenant has MACs of its own."""

from caveats import *

TENANTS, RACKS, EACH = int(ENV("TENANTS", 16)), 50, 20


def field(pe, tenant, rack):
    head = bytes([2, 33]) + struct.pack("!HHHH", 0, OUR_AS, tenant, pe) + bytes(14)
    return b"".join(head + bytes([48, 2, 0, 0, tenant * CONTROL, rack, n, 0, 0, 1, 1]) for n in range(EACH))


class Client(Speaker):
    def __init__(self, *words, **options):
        self.holders, self.gone, self.gaps = {}, {}, []
        super().__init__(*words, **options)

    def _change(self, family, data, found):
        for at in range(0, len(data), 35):
            key, pe = (data[at + 7], data[at + 29 : at + 31]), data[at + 9]
            holders = self.holders.setdefault(key, set())
            (holders.add if found else holders.discard)(pe)
            if not holders:
                self.gone[key] = time.monotonic()
            elif key in self.gone:
                self.gaps.append(time.monotonic() - self.gone.pop(key))

    def has_all_from(self, pe):
        return sum(it == {pe} for it in list(self.holders.values())) == TENANTS * RACKS * EACH


def check(lab):
    assert settle(lab)
    pes = {n: connect(f"198.19.0.{n}", [EVPN], Client, hold=90) for n in (1, 2)}
    client = connect("198.19.1.1", [EVPN], Client, hold=90, buffer=16384)

    def announce(pe, tenant, racks):
        communities = attribute(0xC0, 16, target(1000 + tenant) + struct.pack("!HHI", 0x600, 0, pe))
        pes[pe].send(b"".join(reach(pes[pe], EVPN, field(pe, tenant, it), communities) for it in racks))
        assert wait_for(pes[pe].acknowledged, 20)

    for tenant in range(TENANTS):
        announce(1, tenant, range(RACKS))
        time.sleep(0.1)
    assert until(lambda: client.has_all_from(1), 20)
    client.rate = int(ENV("RATE", 60_000))
    for rack in range(RACKS):
        for tenant in range(TENANTS):
            announce(2, tenant, [rack])
        pes[1].send(b"".join(unreach(EVPN, field(1, it, rack)) for it in range(TENANTS)))
    assert until(lambda: client.has_all_from(2), 60)
    seen = f"{len(client.gaps)} of {TENANTS * RACKS * EACH} moves left the client with no route, for up to {max(client.gaps, default=0):.3f} s"
    say(seen)
    return [seen] * bool(client.gaps)


run_lab(check, both_versions('families = ["evpn"]', hold=90), seconds=120)
