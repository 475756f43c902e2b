#!/usr/bin/env python3
"""`peer drain` of an eBGP customer is refused whenever it is sent more routes than its `max_prefixes`.

That is so in examples/three-nodes.toml, ebgp.toml and kestrel.toml. Here the limit is 1,000, as in the first. The customer
announces one prefix on each of two routers, and is sent 1,500. Expected: the drain goes ahead, as in 0.3.0.
CONTROL=1: the table has 500 routes."""

from daytwo_lib import *

TEXT = config(outside='export = "any"\nmax_prefixes = 1000')


def check(lab):
    key, table = route(V4, "203.0.113.0/24"), many(500 if CONTROL else 1500)
    first, second = (Speaker(f"198.18.1.{n}", [V4], asn=64500) for n in (7, 8))
    border = Speaker("198.19.0.1", [V4])
    border.send(b"".join(border.announcement(table[n : n + 500]) for n in range(0, len(table), 500)))
    for it in first, second:
        it.send(it.announcement([key]))
    assert wait_for(lambda: len(first.table) >= len(table) and key in border.table, 20)
    done = tried(lab, "peer", "drain", first.address)
    return ["the drain of a customer with one prefix and an alternative was refused"] * bool(done.returncode)


run_lab(check, TEXT, seconds=60)
