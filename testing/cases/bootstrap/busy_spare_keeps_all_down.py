#!/usr/bin/env python3
"""A spare for n2 has been in a cluster of two on a bench, with more changes than the real cluster of three has had. It gets the real file, and keeps its disk.
When the power returns it boots 8 s before the others. The cluster must form "with the last configuration that it confirmed" (docs/guarantees.md).

With `partner` the bench's other node was called n1. CONTROL=1 empties the spare's disk."""

from machines import *

BAD = "198.18.1.7"


def check(site):
    bench = [2, 1 if "partner" in sys.argv else 3]
    site.found(bench)
    for last in range(20, 30):
        assert not site.do(2, "peer", "disable", f"198.18.1.{last}")[0]
    site.kill(*bench)
    disk = shutil.copy(site.path(2, "data/state"), site.path(2, "tried"))
    for i in bench:
        site.wipe(i)
    site.found(range(3))
    assert not site.do(0, "peer", "disable", BAD)[0]
    time.sleep(0.5)
    site.kill(0, 1, 2)
    shutil.copy(disk, site.path(2, "data/state"))
    if os.environ.get("CONTROL"):
        site.wipe(2)
    site.start(2)
    time.sleep(8)
    site.start(0, 1)
    if not site.settle(0, 30, whole=False):
        return ["one disk keeps the sound nodes from forming the cluster"]
    say("the spare has joined:", bool(site.settle(2, 15)))
    site.tell(0, "show", "cluster")
    return ["the confirmed change is not in force"] * (BAD not in site.do(0, "config", "show")[1])


on_site(check, nodes=4)
