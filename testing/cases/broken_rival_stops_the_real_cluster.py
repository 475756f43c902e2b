#!/usr/bin/env python3
"""As `advised_stop_ends_both_clusters`, but n1, whose disk is full, is shut down before the operator follows the advice on n0.
The rival then has no majority, its order names no generation, and the real cluster stops. CONTROL=1 leaves n1 running."""

from machines import *


def check(site):
    site.found(range(5))
    time.sleep(1)
    os.mkdir(site.path(1, "data/state.new"))
    rules = "table inet cut { chain i { type filter hook input priority 0; ip saddr 192.0.2.12-192.0.2.14 drop; }; chain o { type filter hook output priority 0; ip daddr 192.0.2.12-192.0.2.14 drop; }; }\n"
    for i in 0, 1:
        assert not site.lab.on(i, "nft", "-f", site.file("cut.nft", rules)).returncode
    time.sleep(4)
    assert "cluster stop --force" in site.tell(0, "cluster", "recover", "--without", "n2", "n3", "n4", "--force")[1]
    for i in 0, 1:
        site.lab.on(i, "nft", "flush", "ruleset")
    time.sleep(8)
    if not os.environ.get("CONTROL"):
        site.kill(1)
    time.sleep(4)
    assert site.cluster(2)
    site.tell(0, "cluster", "stop", "--force")
    time.sleep(5)
    return [] if site.cluster(2) else [f"the advice has stopped the real cluster; still running: {list(filter(site.is_running, range(5)))}"]


on_site(check, nodes=5)
