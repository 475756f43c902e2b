#!/usr/bin/env python3
"""A target that all VPNs share scatters each VPN over the table, if they use the same private addresses.

There are 5,000 VPNs of 100 routes, and about ten VPNs use each prefix. Each route has its VPN's target and a higher one for
management, which nobody asks for. A client without RT-constrain fetches the table. Then 240 PEs with RT-constrain connect.
Most replace one membership twice a second, and twelve quiet PEs join ten more VPNs, once.

It fails if the table goes out in ten times as many UPDATEs as it came in. That breaks no promise, but uses up time that P3 needs.
Cause: `home_for` (crates/rib/src/loc_rib/siblings.rs) takes another VPN's route to the same prefix for a sibling, if they share
any target. A VPN's routes so lie in up to 100 homes, each with the routes of hundreds of other VPNs.
CONTROL=1: each VPN has a second target of its own.
"""

import random

from sizes import *

VPNS, ROUTES, QUIET, PES = setting("VPNS", 5000), 100, 12, setting("PES", 240)


def held(pe):
    """Its table also has the default membership."""
    return len(pe.table) - 1


def check(lab):
    source, draw = Plain("198.19.1.1", [VPN, RTC]), random.Random(1)
    for vpn in range(VPNS):
        routes = b"".join(vpn_route(vpn, it) for it in draw.sample(range(VPNS * ROUTES // 10), ROUTES))
        source.send(source.reach(VPN, routes, targets([vpn, 100_000 + vpn * CONTROL])))
    assert source.saved()
    time.sleep(3)
    began, whole, had = time.monotonic(), Plain("198.19.1.2", [VPN]), 0
    while not had or whole.got > had:
        had = whole.got
        time.sleep(1.5)
    say(f"the whole table is {whole.updates} UPDATEs and {whole.got >> 20} MiB, in {time.monotonic() - began:.1f} s", lab.memory_mib())
    whole.hang_up()
    pes = [Speaker(f"198.19.{2 + n // 250}.{n % 250 + 1}", [VPN, RTC]) for n in range(PES)]
    began = time.monotonic()
    for n, pe in enumerate(pes):
        pe.send(Plain.joining(pe, range(n, VPNS, VPNS // 10)))
        pe.end_of_rib(RTC)
    lacking = lambda: sum(held(it) != 10 * ROUTES or VPN not in it.ends_of_rib for it in pes)
    until(lambda: not lacking(), 40)
    say(f"after {time.monotonic() - began:.1f} s, {lacking()} PEs lack their first table", lab.memory_mib())
    quiet, busy = pes[:QUIET], pes[QUIET:]

    def keep_changing():
        for turn in range(1000):
            for n, pe in enumerate(busy):
                pe.send(Plain.leaving(pe, [9_000_000 + 1000 * turn + n]) + Plain.joining(pe, [9_001_000 + 1000 * turn + n]))
            time.sleep(0.5)

    Witnesses(lab)
    background(keep_changing)
    time.sleep(3)
    for n, pe in enumerate(quiet):
        pe.send(Plain.joining(pe, range(400 + n, VPNS, VPNS // 10)))
    began, lacking = time.monotonic(), lambda: sum(held(it) != 20 * ROUTES for it in quiet)
    until(lambda: not lacking(), 33)
    say(f"after {time.monotonic() - began:.1f} s they hold", [held(it) for it in quiet], "; nodes taken out:", len(lab.depositions()))
    unpacked = [f"a table that came in {VPNS} UPDATEs went out in {whole.updates}"] * (whole.updates > 10 * VPNS)
    return unpacked + [f"{lacking()} of {QUIET} quiet PEs lack the routes of their new memberships after 33 s"] * bool(lacking())


run_lab(check, with_budget(2048), seconds=170)
