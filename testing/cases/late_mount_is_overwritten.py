#!/usr/bin/env python3
"""After a loss of power the nodes start before their data folders are mounted, and form a cluster from their file. Then the folders appear, which a
rename stands for, and a change is made. "A node never overwrites a saved configuration, unless with one that follows from it" (docs/runbook.md).

CONTROL=1 has the folders there in time."""

from machines import *


def check(site):
    site.found(range(3))
    assert not site.do(0, "peer", "disable", "198.18.1.7", "--message", "leaks-routes")[0]
    time.sleep(0.5)
    site.kill(0, 1, 2)
    late = () if os.environ.get("CONTROL") else range(3)
    for i in late:
        os.rename(site.path(i, "data"), site.path(i, "volume"))
    site.start(0, 1, 2)
    assert site.settle(0)
    for i in late:
        os.rename(site.path(i, "data"), site.path(i, "beneath"))
        os.rename(site.path(i, "volume"), site.path(i, "data"))
    assert not site.do(0, "peer", "disable", "198.18.1.8")[0]
    time.sleep(1)
    if advice := re.search("`stratus config apply ([^`]*)` there", site.tell(0, "show", "cluster")[1]):
        assert not site.do(0, "config", "apply", "--force", advice[1])[0]
    return ["the confirmed change is overwritten, and nothing says so"] * ("leaks-routes" not in site.do(0, "config", "show")[1])


on_site(check)
