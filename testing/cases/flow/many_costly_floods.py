#!/usr/bin/env python3
"""PEERS customers each flood UPDATEs of one prefix and 30 ASes at an import policy whose TERMS expressions all have to be tried.
A bystander's announcements and withdrawals must get through within 30 s, and no session may end. DELAY is the ms between zones, one way."""

import os
import time

from common import Peer, background, config, damage, nlri, update, wait_for
from speakers import run_lab, say, settle

PEERS, TERMS, DELAY = (int(os.environ.get(*it)) for it in [("PEERS", "100"), ("TERMS", "1500"), ("DELAY", "0")])
REST = '[group.customers]\nrole = "ebgp"\nhold_time = 9\nimport = "cone"\n[[peer]]\naddress = "198.18.1.128/25"\ngroup = "customers"\n'
for n in range(TERMS):
    unlike = "".join(chr(ord("a") + int(it)) for it in str(n))
    REST += f'[[policy.cone.term]]\nmatch.as_path = "^64[0-9]+(_[0-9]+)*_({n + 1}|{n + 100_000})$|^{unlike}$"\nthen.action = "accept"\n'


def flood(peer):
    for batch in range(10):
        paths = ([peer.asn, *range(100_000 * (batch + 9) + 30 * n, 100_000 * (batch + 9) + 30 * n + 29)] for n in range(1000))
        peer.send(b"".join(update(peer.attributes(path=it), nlri(f"{20 + n // 250}.{n % 250}.{batch}.0/24")) for n, it in enumerate(paths)))


def check(lab):
    if DELAY:
        lab.fault("delay", DELAY, "all", "port=nodes", "with=other-zones")
        time.sleep(12)
    assert settle(lab)
    source, client = Peer("198.19.0.1"), Peer("198.19.0.2")
    customers = [Peer(f"198.18.1.{130 + n}", keep=False) for n in range(PEERS)]
    for it in customers:
        background(flood, it)
    end, times = time.monotonic() + 20, []
    while time.monotonic() < end:
        time.sleep(0.3)
        prefix, is_new, began = f"10.{len(times) // 2}.0.0/24", len(times) % 2 == 0, time.monotonic()
        source.announce(prefix) if is_new else source.send(update(withdrawn=nlri(prefix)))
        wait_for(lambda prefix=prefix, is_new=is_new: client.has(prefix) == is_new, 60)
        times.append(round(time.monotonic() - began, 2))
    say("the bystander's changes took", times)
    return damage(lab, [source, client, *customers]) + [f"a change took {max(times)} s"] * (max(times) > 30)


run_lab(check, config(rest=REST), 3, ["--zones", 3], seconds=150)
