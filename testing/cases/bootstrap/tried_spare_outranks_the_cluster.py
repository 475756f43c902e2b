#!/usr/bin/env python3
"""A cluster of five has had some changes. A spare for n4 is tried on a bench, in a cluster of two with another machine. It then gets the real file, and its disk
is not emptied. It is first switched on when the power returns to all five. The cluster must form "with the last configuration that it confirmed", as four of
five have sound disks (docs/guarantees.md). With `same` the bench has the real file, and all five names.

CONTROL=1 tries the spare before the real cluster first starts."""

from machines import *

BAD = "198.18.1.7"


def try_spare(site):
    """The real nodes are stopped meanwhile, which stands for another network. Returns the spare's disk."""
    bench = range(5) if "same" in sys.argv else [4, 5]
    for i in bench:
        if os.path.exists(site.path(i, "data")):
            shutil.move(site.path(i, "data"), site.path(i, "real"))
    site.found(bench)
    time.sleep(1)
    site.kill(*bench)
    disk = shutil.copy(site.path(4, "data/state"), site.path(4, "tried"))
    for i in bench:
        site.wipe(i)
        if os.path.exists(site.path(i, "real")):
            shutil.move(site.path(i, "real"), site.path(i, "data"))
    return disk


def check(site):
    disk = os.environ.get("CONTROL") and try_spare(site)
    site.found(range(5))
    for last in 20, 21, 7:
        assert not site.do(0, "peer", "disable", f"198.18.1.{last}")[0]
    time.sleep(1)
    site.kill(*range(5))
    real = site.installed(0)
    shutil.copy(disk or try_spare(site), site.path(4, "data/state"))
    for i in range(5):
        site.install(i, real)
    site.start(*range(5))
    if not site.settle(0, 30, whole=False):
        print(*site.lab.log("WARN (joining|in no|founding).*m0.log")[-2:], sep="\n")
        site.kill(4)
        say("once n4 is stopped, the others form a cluster:", bool(site.settle(0, 15, whole=False)))
        return ["one disk keeps four sound nodes from forming the cluster"]
    site.tell(0, "show", "cluster")
    return ["the confirmed changes are not in force"] * (BAD not in site.do(0, "config", "show")[1])


on_site(check, nodes=6)
