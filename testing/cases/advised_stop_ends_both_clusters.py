#!/usr/bin/env python3
"""n0 and n1 are cut off from the three others, whom the operator takes for gone. `cluster recover` founds a cluster, and then fails, as n1's disk is
full. Its error says: "If they have another, run `stratus cluster stop --force` here". The cut heals, they have another, and the operator
does as he was told, so as to be left with the real cluster.

CONTROL=1 heals the cut only after the stop."""

from machines import *


def check(site):
    site.found(range(5))
    time.sleep(1)
    os.mkdir(site.path(1, "data/state.new"))
    rules = "table inet cut { chain i { type filter hook input priority 0; ip saddr 192.0.2.12-192.0.2.14 drop; }; chain o { type filter hook output priority 0; ip daddr 192.0.2.12-192.0.2.14 drop; }; }\n"
    heal = lambda: [site.lab.on(i, "nft", "flush", "ruleset") for i in (0, 1)]
    for i in 0, 1:
        assert not site.lab.on(i, "nft", "-f", site.file("cut.nft", rules)).returncode
    time.sleep(4)
    status, text = site.tell(0, "cluster", "recover", "--without", "n2", "n3", "n4", "--force")
    if "cluster stop --force" not in text:
        return []
    if not os.environ.get("CONTROL"):
        heal()
    time.sleep(8)
    for i in 2, 0:
        site.tell(i, "show", "cluster")
    assert site.cluster(2)
    site.tell(0, "cluster", "stop", "--force")
    time.sleep(5)
    heal()
    time.sleep(2)
    return [] if site.cluster(2) else [f"the advice has stopped the real cluster too; still running: {list(filter(site.is_running, range(5)))}"]


on_site(check, nodes=5)
