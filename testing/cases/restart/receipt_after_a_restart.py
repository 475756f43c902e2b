#!/usr/bin/env python3
"""Bugs 2420 and 2421: after a restart of the whole cluster, `wait --index` returned too early.

All own routes must be decided when the first wait ends.
A client has graceful restart, and keeps a blackhole that is removed meanwhile. Only End-of-RIB takes that away, which waits for an absent source.
"""

import json
import time

from reports import until
from speakers import V4, route, say
from upgrade import pair_of
from wiring import main

COUNT, HOLE = 9000, "203.0.113.7/32"
SOURCE, KEEPER = "198.19.0.1", "198.19.0.2"
ROUTES = "[route]\n" + "".join(f'"10.0.{n >> 8}.{n & 255}/32" = {{ next_hop = "192.0.2.1" }}\n' for n in range(COUNT))


def connect(net, address, **options):
    for _ in range(3000):
        try:
            return net.peer(address, [V4], hold=0, patience=0.2, **options)
        except OSError:
            time.sleep(0.01)
    raise AssertionError(f"{address} gets no session")


def check(net):
    side, found = pair_of(net, clients="graceful_restart = true", rest=ROUTES, deferral_time=120).old, []

    def do(*words):
        status, text = side.do("--json", *words, seconds=90)
        assert status == 0, text
        return json.loads(text)

    side.start()
    side.settle()
    for _ in range(6):
        side.kill()
        side.start()
        assert until(lambda: side.do("wait", "--index", "0")[0] == 0, 60)
        decided = do("show", "cluster")["prefixes"]
        found += [f"the receipt came with {decided} of {COUNT} own routes decided"] * (decided != COUNT)
    source = connect(net, SOURCE, restart=120)
    source.send(source.announcement([route(V4, "12.0.0.0/24")]))
    source.end_of_rib(V4)
    do("route", "add", HOLE, "--next-hop", "192.0.2.1")
    keeper = connect(net, KEEPER, restart=120)
    keeper.end_of_rib(V4)
    assert until(lambda: keeper.ends_of_rib and route(V4, HOLE) in keeper.table, 150)
    time.sleep(3)
    side.kill()
    side.start()
    side.settle()
    index = str(do("route", "remove", HOLE)["index"])
    keeper = connect(net, KEEPER, restart=120)
    keeper.end_of_rib(V4)
    assert until(lambda: len(keeper.table) == COUNT, 100)
    status, text = side.do("wait", "--index", index, "--timeout", "2s")
    say(text)
    assert not keeper.ends_of_rib, "End-of-RIB did not wait for the source"
    found += ["the receipt came before End-of-RIB"] * (status == 0 or KEEPER not in text)
    connect(net, SOURCE, restart=120).end_of_rib(V4)
    do("wait", "--index", index, "--timeout", "60s")
    return found + ["the receipt came without End-of-RIB"] * (not until(lambda: keeper.ends_of_rib, 2))


main(check, 400)
