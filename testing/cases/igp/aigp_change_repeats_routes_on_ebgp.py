#!/usr/bin/env python3
"""Each change of AIGP alone sends an eBGP peer its labelled routes again, byte for byte as it holds them.

A client announces 200 labelled loopbacks, and then changes only their AIGP five times, as it does when an IGP metric
changes. AIGP does not leave the AS, so nothing changes for the eBGP peer. It reads at once, and gets 1,000 duplicates.

Promise: G16, "A client receives no duplicate advertisement, unless it asks for a refresh".

CONTROL=1 changes LOCAL_PREF instead, which does not leave the AS either.
"""

import time

from common import config, run, wait_for
from record import CONTROL, LU, A, Router, ip, key

KEYS = [key(LU, f"10.0.0.{n}/32") for n in range(1, 201)]


def check(lab):
    complaints = []
    source, client = (Router(f"198.19.0.{n}", families=(LU,)).open() for n in (1, 2))
    partner = Router("198.18.1.1", 64001, (LU,), complain=lambda _, text, *__: complaints.append(text)).open()
    for n in range(6):
        aigp, lp = (10, 100 + n) if CONTROL else (10 + n, 100)
        source.send(source.announce(KEYS, A(hop=ip("10.9.9.9"), lp=lp, label=16, aigp=aigp)))
        assert wait_for(lambda n=n: client.count["routes"] == (n + 1) * len(KEYS) and len(partner.table) == len(KEYS), 10)
        time.sleep(0.3)
    return [f"{len(complaints)} times, such as: {complaints[0]}"] if complaints else []


FAMILIES = 'families = ["ipv4-labelled"]\n'
run(check, config(FAMILIES, FAMILIES + 'export = "any"'))
