#!/usr/bin/env python3
"""Who holds which order outlasts a hand-over to 0.3.0 and back, and so does the way to undo the last command.

A file has a shutdown, a drain and a route, and commands name one more of each, and repeat the file's drain. A timed route
expires. After the round trip a rollback must undo just the last command, and a file without orders must end only its own.
OLD_BIN is the program of 0.3.0.
"""

import os
import sys
import tomllib

from upkeep_lib import Cluster, entry, failed, main, site, upgrade, wait_for

OLD = os.environ.get("OLD_BIN") or sys.exit(2)
HOP = "--next-hop", "192.0.2.1"
LISTED = '[router]\ndisabled_peers = ["198.19.0.1"]\ndrained_peers = ["198.19.0.2", "198.19.0.3"]\n'
ROUTE = '\n[route]\n"203.0.113.1/32" = { next_hop = "192.0.2.1" }\n'


def orders(cluster: Cluster) -> list[list[str]]:
    shown = tomllib.loads(cluster.must(0, "config", "show"))
    router = shown["router"]
    return [router.get("disabled_peers", []), router.get("drained_peers", []), sorted(shown.get("route", []))]


def check(net: object) -> list[str]:
    head = site(net)
    ours = Cluster(net, "a").found(head + "".join(map(entry, range(3))))
    theirs = Cluster(net, "b", OLD).found(head + "".join(entry(i, port=7279) for i in range(3)), shadow=True)
    plain = ours.text(0)
    ours.install(plain.replace("[router]\n", LISTED) + ROUTE, 0)
    ours.must(0, "config", "apply", ours.file(0))
    ours.must(0, "peer", "disable", "198.19.0.4")
    ours.must(0, "peer", "drain", "198.19.0.2")
    ours.must(0, "route", "add", "203.0.113.2/32", *HOP)
    ours.must(0, "route", "add", "203.0.113.3/32", *HOP, "--for", "3s")
    ours.must(0, "peer", "enable", "198.19.0.4")
    assert wait_for(lambda: "203.0.113.3/32" not in orders(ours)[2], 15)
    before, versions = orders(ours), {it["revision"] for it in ours.json(0, "config", "history")}
    assert not upgrade(ours, theirs)[0]
    there = orders(theirs)
    assert ours.settle(0) and not upgrade(theirs, ours)[0]
    kept = {it["revision"] for it in ours.json(0, "config", "history")}
    ours.must(0, "config", "rollback", "--force")
    ours.install(plain, 0)
    ours.must(0, "config", "apply", "--force", ours.file(0))
    return failed(
        the_last_release_has_the_orders=there == before,
        every_version_is_kept=versions <= kept,
        just_the_held_orders_stay=orders(ours) == [["198.19.0.4"], ["198.19.0.2"], ["203.0.113.2/32"]],
    )


main(check, 150)
