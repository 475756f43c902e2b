#!/usr/bin/env python3
"""After an upgrade, a rollback over any command of 0.3.0 leaves every shutdown, drain and own route of the files as it is.

Under 0.3.0 (OLD_BIN) a file has an own route. An unrelated peer is disabled and enabled. A bad file drops the route and disables a PE.
After the hand-over, `config rollback 2` must bring the route back and let the PE up, as no command has named either.
CONTROL=1: no hand-over, so that 0.3.0 rolls back.
"""

import tomllib

from upkeep_lib import *

OLD = os.environ.get("OLD_BIN") or sys.exit(2)


def check(net):
    head = site(net)
    cluster = Cluster(net, "a", OLD).found(head + "".join(map(entry, range(3))))
    plain = cluster.text(0)

    def apply(content):
        cluster.install(content, 0)
        cluster.must(0, "config", "apply", "--force", cluster.file(0), "--allow-loss")

    apply(plain + '\n[route]\n"203.0.113.1/32" = { next_hop = "192.0.2.1" }\n')
    cluster.must(0, "peer", "disable", "198.19.0.4")
    cluster.must(0, "peer", "enable", "198.19.0.4")
    apply(plain.replace("[router]\n", '[router]\ndisabled_peers = ["198.19.0.1"]\n'))
    if not CONTROL:
        new = Cluster(net, "b").found(head + "".join(entry(i, port=7279) for i in range(3)), shadow=True)
        assert not upgrade(cluster, new, show=False)[0]
        cluster = new
    assert not cluster.tell(0, "config", "rollback", "2", "--force")[0]
    shown = tomllib.loads(cluster.must(0, "config", "show"))
    return failed(the_route_is_back=shown.get("route"), the_pe_is_enabled=not shown["router"].get("disabled_peers"))


main(check, 150)
