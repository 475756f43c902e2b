#!/usr/bin/env python3
"""While one client is stalled, VPN prefixes that move between PEs are withdrawn from another client before their new routes come.

The VPNs' targets were once renumbered. PE 2 then lost its routes, and PE 1 took them up a moment later. Now they move back: PE 2
announces, and when TCP has acknowledged that, PE 1 withdraws. All these routes have the same single target. A client that reads
60 KB/s has no route for seconds, but only if some other client has stopped reading.

Promises: G14 (a slow client does not affect others), F5, B8. It is bug 1410 again.
Cause: `place` (rib/src/decision/buckets.rs) prefers the tombstone that the stalled client pins to a live sibling in the usual home.
CONTROL=1: the other client reads.
"""

import time

from common import wait_for
from families import CONTROL, VPN, Router, offer, rd, targets
from shares import rest
from speakers import both_versions, run_lab, say, settle

TENANTS, EACH = 120, 250


def field(pe, tenant):
    return b"".join(bytes([112, 0, 1, 1]) + rd(pe) + bytes([10, tenant, n]) for n in range(EACH))


def check(lab):
    def announce(pe, base, tenants=range(TENANTS)):
        pes[pe].send(b"".join(pes[pe].reach(VPN, field(pe, it), targets(base + it)) for it in tenants))
        while not pes[pe].acknowledged():
            time.sleep(0.0002)

    def withdraw(pe, tenants=range(TENANTS)):
        pes[pe].send(b"".join(pes[pe].unreach(VPN, field(pe, it)) for it in tenants))

    assert settle(lab)
    pes = {n: Router(f"198.19.0.{n}", [VPN], hold=90) for n in (1, 2)}
    client, other = (Router(f"198.19.1.{n}", [VPN], hold=90, buffer=16384) for n in (1, 2))
    for step, change in enumerate((lambda: announce(2, 5000), lambda: announce(2, 1000), lambda: withdraw(2), lambda: announce(1, 1000)), 1):
        change()
        assert wait_for(lambda step=step: len(client.heard) == step * TENANTS * EACH, 30), "no table"
        time.sleep(2)
        other.reads = CONTROL
    say(rest(lab))
    client.rate, start = 60_000, len(client.heard)
    for tenant in range(TENANTS):
        announce(2, 1000, [tenant])
        withdraw(1, [tenant])
    assert wait_for(lambda: len(client.heard) >= start + 2 * TENANTS * EACH, 60), "the moves did not come"
    held, gone, gaps = {}, {}, []
    for at, _, key, _, _, found in client.heard[start:]:
        prefix = key[-3:]
        held[prefix] = held.get(prefix, 1) + (1 if found else -1)
        if not held[prefix]:
            gone[prefix] = at
        elif prefix in gone:
            gaps.append(at - gone.pop(prefix))
    say(seen := f"{len(gaps)} of {len(held)} moves left the client with no route, for up to {max(gaps, default=0):.1f} s")
    return [seen] * bool(gaps)


run_lab(check, both_versions(offer(VPN), hold=90), seconds=150)
