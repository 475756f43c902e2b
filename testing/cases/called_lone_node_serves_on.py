#!/usr/bin/env python3
"""A cluster began as n0 alone, and was grown to four. n0 was later removed. Its machine boots with its first file and an empty disk, and its port
towards the nodes comes up 4 s late. From then on every member calls it once a second. A file with one node "stops as soon as a node of a larger
cluster calls it" (docs/guarantees.md).

CONTROL=1 leaves the removal out."""

from machines import *


def check(site):
    site.install(0, site.text([0]))
    site.start(0)
    assert site.settle(0, whole=False)
    site.kill(0)
    site.found([0, 1, 2, 3])
    if not os.environ.get("CONTROL"):
        assert not site.tell(1, "node", "remove", "n0")[0]
    site.kill(0)
    site.wipe(0)
    site.install(0, site.text([0]))
    rules = "table inet cut { chain i { type filter hook input priority 0; ip saddr 192.0.2.0/24 drop; }; }\n"
    assert not site.lab.on(0, "nft", "-f", site.file("cut.nft", rules)).returncode
    site.start(0)
    time.sleep(4)
    assert not site.lab.on(0, "nft", "flush", "ruleset").returncode
    rules = "table inet calls { chain i { type filter hook input priority 0; tcp dport 7179 tcp flags syn counter; }; }\n"
    assert not site.lab.on(0, "nft", "-f", site.file("calls.nft", rules)).returncode
    time.sleep(20)
    print("calls:", re.search(r"packets (\d+)", site.lab.on(0, "nft", "list", "ruleset").stdout)[1])
    for i in 1, 0:
        site.tell(i, "show", "cluster")
    lone = site.cluster(0)
    return ["20 s after it was first called, the lone node still serves the cluster's address"] * bool(lone and len(lone["nodes"]) == 1 and site.cluster(1))


on_site(check, nodes=4)
