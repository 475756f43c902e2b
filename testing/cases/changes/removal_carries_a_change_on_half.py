#!/usr/bin/env python3
"""n3 is added to three nodes, but is not started, and n2 dies. As docs/deployment.md allows, a file is applied that takes n3 out again. It also
disables a peer. If that is confirmed, it must outlast a loss of power in which n1 loses its disk (docs/guarantees.md). All four machines boot,
n0 last.

CONTROL=1 leaves n2 running."""

from machines import *


def check(site):
    site.found([0, 1, 2])
    assert not site.tell(0, "config", "apply", site.file("mine.toml", site.text(range(4))))[0]
    for i in range(4):
        site.install(i, site.text(range(4)))
    time.sleep(2)
    os.environ.get("CONTROL") or site.kill(2)
    time.sleep(3)
    new = site.file("mine.toml", site.text(range(3)).replace("[router]\n", '[router]\ndisabled_peers = ["198.18.1.7"]\n'))
    status, text = site.tell(0, "config", "apply", new, "--remove-nodes", seconds=30)
    if status or "on a majority of the disks" not in text:
        return []
    time.sleep(1)
    site.kill(*range(4))
    site.wipe(1)
    site.start(1, 2, 3)
    site.settle(1, 15, whole=False)
    site.start(0)
    assert site.settle(0, whole=False)
    time.sleep(2)
    site.tell(0, "show", "cluster")
    return ["the confirmed change is not in force"] * ("disabled_peers" not in site.do(0, "config", "show")[1])


on_site(check, nodes=4)
