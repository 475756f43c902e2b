#!/usr/bin/env python3
"""After four changes of memberships in its first table, a PE's further ones have no effect until that table ends.

A PE reads one large VPN at 200 kB/s, in a quiet network. It adds three memberships that no route has, 5 s apart. Then it
withdraws the large VPN's membership, and asks for a small VPN. For the next 40 s it goes on being sent the large VPN,
megabytes beyond what was queued. It gets no withdrawal, and none of the small VPN's ten routes.

Promises: F11, a route is sent "only if one of its memberships matches"; F13, "Memberships are processed ahead of queued
routes"; B3.

CONTROL=1 leaves the three unused memberships out.
"""

import time

from common import config, run, wait_for
from record import CONTROL, RTC, VPN, A, Router, ip, key, membership, now, rt

LARGE = [key(VPN, f"10.{n // 250}.{n % 250}.0/24", 1) for n in range(20_000)]
SMALL = [key(VPN, f"10.0.{n}.0/24", 2) for n in range(10)]


def check(lab):
    source = Router("198.19.0.1", families=(VPN,), hold=90).open()
    plain = A(hop=ip("10.0.0.1"), lp=100, label=16)
    for n, k in enumerate(LARGE):
        source.send(source.announce([k], plain._replace(ext=(rt(1),), med=n, other=bytes(900))))
    source.send(source.announce(SMALL, plain._replace(ext=(rt(2),))))
    source.end_of_rib()
    assert source.acknowledged()
    time.sleep(2)

    pe, asking = Router("198.19.0.2", families=(VPN, RTC), hold=90, buffer=65536), A(hop=ip("10.0.0.2"), lp=100)
    pe.pace = 10_000
    pe.open()
    pe.send(pe.announce([membership(1)], asking))
    pe.end_of_rib()
    for target in range(1000, 1003):
        time.sleep(5)
        if not CONTROL:
            pe.send(pe.announce([membership(target)], asking))
    time.sleep(5)
    pe.send(pe.withdraw(membership(1)) + pe.announce([membership(2)], asking))
    assert pe.acknowledged()

    def held(keys):
        return sum(k in pe.table for k in keys)

    since, had = now(), held(LARGE)
    if wait_for(lambda: time.sleep(0.2) or (held(LARGE), held(SMALL)) == (0, len(SMALL)), 40):
        print(f"the table was right after {now() - since:.1f} s")
        return []
    return [f"after 40 s the PE holds {held(LARGE)} unwanted routes, where it had {had}, and {held(SMALL)} of 10 wanted ones"]


run(check, config('families = ["vpnv4", "rt-constrain"]').replace("hold_time = 9", "hold_time = 90"))
