#!/usr/bin/env python3
"""A cluster of six has lost power twice, and later begins again from its file. It then removes n5. The power fails, and n4 alone
comes back with a backup from before, whose number is higher and which lacks the secret of that removal. Four of five have sound disks, so the cluster must
form, "although one disk may be empty, old, corrupt or full" (docs/guarantees.md).

CONTROL=1 leaves those first losses of power out, so the backup's number is lower."""

from machines import *

BAD = "198.18.1.7"


def check(site):
    site.found(range(6))
    for _ in range(0 if os.environ.get("CONTROL") else 2):
        time.sleep(1)
        site.kill(*range(6))
        site.start(*range(6))
        assert site.settle(0)
    time.sleep(1)
    backup = shutil.copy(site.path(4, "data/state"), site.path(4, "backup"))
    site.kill(*range(6))
    for i in range(6):
        site.wipe(i)
    site.found(range(6))
    assert not site.do(0, "node", "remove", "n5")[0] and not site.do(0, "peer", "disable", BAD)[0]
    time.sleep(2)
    site.kill(*range(6))
    shutil.copy(backup, site.path(4, "data/state"))
    site.start(*range(5))
    if not site.settle(0, 45, whole=False):
        site.tell(0, "show", "cluster", seconds=8)
        print(*site.lab.log("WARN (joining|in no|starting).*m[04].log")[-5:], sep="\n")
        site.kill(4)
        say("once n4 is stopped, the others form a cluster:", bool(site.settle(0, 45, whole=False)))
        return ["one old disk keeps four sound nodes from forming the cluster"]
    return ["the change is lost"] * (BAD not in site.do(0, "config", "show")[1])


on_site(check, nodes=6)
