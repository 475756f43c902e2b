#!/usr/bin/env python3
"""Bug 1800: a hand-over keeps one path for each prefix of a peer that has returned from a graceful restart without ADD-PATH.

A PE sends two paths to each prefix, restarts, and returns without ADD-PATH. Before its End-of-RIB the sessions are handed to a
second cluster of the same release. Where the kept path is not the best, the command refuses, as "routes differ". Where it is, the
command succeeds, and the other stale path is gone. HOW=silent shows that.

Promise: upgrade.md, What moves: "all routes, including stale ones, with their ADD-PATH ids".
Cause: `Tap::dialect` (rib/src/adj_in/tap.rs) wrote path ids only if the present connection has ADD-PATH. Stale routes keep the ids
of the last one, so all paths of a prefix reached the mirror with id 0, and each replaced the one before.

CONTROL=1: the PE returns with ADD-PATH.
"""

import os
import struct
import time

from common import attribute
from plant import Cluster, network, until
from speakers import V4, route, say
from wiring import CONTROL, main

KEYS = [route(V4, f"16.0.{n}.0/24") for n in range(20)]
BEST_ID = 2 if os.environ.get("HOW") == "silent" else 1
TEXT = """[memory]\nbudget_mib = 512\n[group.clients]\nrole = "client"\nhold_time = 9\ngraceful_restart = true
add_path.receive = true\n[[peer]]\naddress = "198.19.0.0/16"\ngroup = "clients"\n"""


def check(net):
    def connect(address, **options):
        for _ in range(20):
            try:
                return net.peer(address, [V4], restart=120, **options)
            except OSError:
                time.sleep(0.3)
        raise OSError(f"{address} gets no session")

    def paths(cluster):
        return len(cluster.do("--json", "show", "route", "--from", "198.19.0.1")[1].splitlines())

    head = "".join(network(net, 3))
    old, new = Cluster(net, "a", 3, head + TEXT), Cluster(net, "b", 3, head + TEXT, port=7279, shadow=True)
    old.start(), new.start()
    assert old.settle() and new.settle()
    client, pe = connect("198.19.1.1"), connect("198.19.0.1", add_path=2)
    for path_id in 1, 2:
        pe.send(pe.announcement(KEYS, attribute(0x80, 4, struct.pack("!I", path_id != BEST_ID)), path_id=path_id))
    pe.end_of_rib(V4)
    assert until(lambda: len(client.table) == len(KEYS) and paths(old) == 2 * len(KEYS), 20)
    pe.hang_up(True)
    time.sleep(1)
    pe = connect("198.19.0.1", add_path=2 * CONTROL, restarted=True)
    time.sleep(1)
    assert paths(old) == 2 * len(KEYS)
    status, said = old.hand_over_to(new)
    say(said)
    if status:
        assert "routes differ" in said
        return ["the hand-over between two clusters of one release is refused, as routes differ"]
    assert new.settle()
    return [f"the new cluster has {paths(new)} of the PE's {2 * len(KEYS)} stale paths"] * (paths(new) != 2 * len(KEYS))


main(check)
