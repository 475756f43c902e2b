#!/usr/bin/env python3
"""A cluster of four has removed a node. Later it begins again from a file with two nodes and empty disks, and confirms a change. The power fails, and n1
comes back with a backup from before. The cluster "forms again by itself, with the last configuration that it confirmed, although one disk may be empty, old,
corrupt or full" (docs/guarantees.md).

CONTROL=1 begins with three nodes and removes none, so the backup has the same list and no secret."""

from machines import *

BAD = "198.18.1.7"


def check(site):
    site.found(range(3 if os.environ.get("CONTROL") else 4))
    if not os.environ.get("CONTROL"):
        assert not site.do(0, "node", "remove", "n3")[0]
    time.sleep(2)
    backup = shutil.copy(site.path(1, "data/state"), site.path(1, "backup"))
    site.kill(*range(4))
    for i in range(4):
        site.wipe(i)
    site.found([0, 1])
    for last in range(20, 30):
        assert not site.do(0, "peer", "disable", f"198.18.1.{last}")[0]
    assert not site.do(0, "peer", "disable", BAD)[0]
    time.sleep(2)
    site.kill(0, 1)
    shutil.copy(backup, site.path(1, "data/state"))
    site.start(0, 1)
    if not site.settle(0, 40, whole=False):
        site.tell(0, "show", "cluster")
        print(*site.lab.log("WARN (joining|in no|starting).*m[01].log")[-4:], sep="\n")
        return ["the cluster stays down"]
    return ["the change is lost"] * (BAD not in site.do(0, "config", "show")[1])


on_site(check, nodes=4)
