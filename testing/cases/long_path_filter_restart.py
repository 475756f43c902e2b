#!/usr/bin/env python3
"""A customer under the filter of long_path_filter.py, with 8,000 terms, sends 60,000 routes that it rejects, and falls quiet.
Then a node is restarted. The shards that move must import all those routes again, and others' changes must still get through in 30 s.

TERMS=40 is the control."""

import random

from common import *

TERMS, UPDATES = int(os.environ.get("TERMS", 8000)), int(os.environ.get("UPDATES", 1200))


def rest():
    draw = random.Random(1)
    origins = lambda: "|".join(str(draw.randrange(1, 400_000)) for _ in range(4))
    term = lambda: f'[[policy.cone.term]]\nmatch = {{ as_path = "^64066(_[0-9]+)*_({origins()})$" }}\nthen = {{ action = "accept" }}\n'
    group = '[group.customers]\nrole = "ebgp"\nhold_time = 9\nimport = "cone"\nmax_prefixes = 100000\n'
    return group + '[[peer]]\naddress = "198.18.1.66"\ngroup = "customers"\n' + "".join(term() for _ in range(TERMS))


def check(lab):
    source, client, customer = Peer("198.19.0.1"), Peer("198.19.0.2"), Peer("198.18.1.66", keep=False)
    for number in range(UPDATES):
        path = [customer.asn] + [4_000_000_000 + number * 1000 + n for n in range(4)]
        prefixes = (f"{20 + n}.{number % 250}.{number // 250}.0/24" for n in range(50))
        customer.send(update(customer.attributes(path=path), b"".join(map(nlri, prefixes))))
    customer.send(update(customer.attributes(path=[customer.asn, random.Random(1).randrange(1, 400_000)]), nlri("99.0.0.0/24")))
    assert wait_for(lambda: client.has("99.0.0.0/24"), 100), "the customer's last route does not come"
    lab.fault("restart", 1)
    prefixes, began = [f"10.{n}.0.0/24" for n in range(250)], time.monotonic()
    for prefix in prefixes:
        source.announce(prefix)
    wait_for(lambda: all(map(client.has, prefixes)), 100)
    took, ended = time.monotonic() - began, [it.ended for it in (source, client, customer) if it.ended]
    print(f"another peer's changes took {took:.1f} s, and {len(lab.depositions())} times a node was taken out")
    return [f"sessions ended: {ended}"] * bool(ended) + ["another peer's changes took over 30 s"] * (took > 30)


run(check, config(rest=rest()))
