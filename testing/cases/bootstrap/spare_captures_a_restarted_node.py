#!/usr/bin/env python3
"""A spare for n4 was tried on a bench, in a cluster of n3 and n4 that was restarted once. It is put into the running cluster of five with the real
file, and its disk is not emptied. Then n3, whose disk is sound, is restarted with SIGTERM, up to 40 times. It must return: "No one disk decides which cluster this is"
(docs/guarantees.md). With `rival` the bench began with a third node, which was removed.

CONTROL=1 empties the spare's disk."""

from machines import *


def check(site):
    bench = [3, 4, 5] if "rival" in sys.argv else [3, 4]
    site.found(bench)
    if 5 in bench:
        assert not site.do(3, "node", "remove", "n5")[0]
        time.sleep(1)
    site.kill(*bench)
    site.start(3, 4)
    assert site.settle(3)
    time.sleep(1)
    site.kill(3, 4)
    spare = shutil.copy(site.path(4, "data/state"), site.path(4, "tried"))
    list(map(site.wipe, bench))
    site.found(range(5))
    assert not site.do(0, "peer", "disable", "198.18.1.7")[0]
    clients = [Speaker(f"198.19.0.{i}") for i in range(1, 9)]
    site.kill(4)
    site.wipe(4)
    if not os.environ.get("CONTROL"):
        os.mkdir(site.path(4, "data"))
        shutil.copy(spare, site.path(4, "data/state"))
    site.start(4)
    time.sleep(8)
    complaints = []
    for turn in range(1, 41):
        site.signal(signal.SIGTERM, 3)
        site.running[3].wait(30)
        site.start(3)
        if wait_for(lambda: len((time.sleep(0.3) or site.cluster(3) or {}).get("nodes", ())) == 5, 15):
            site.settle(3, 10, whole=False)
            time.sleep(1)
        view = site.cluster(3)
        if not view or len(view["nodes"]) != 5:
            complaints.append(f"after restart {turn}, n3 " + ("serves in a second cluster" if view else "stays out, although its disk is sound"))
            break
    for i in 0, 3:
        site.tell(i, "show", "cluster")
    print(*site.lab.log("WARN.*m3.log")[-4:], sep="\n")
    ended = [it.ended for it in clients if it.ended]
    return complaints + [f"{len(ended)} of 8 sessions ended: {set(ended)}"] * bool(ended)


on_site(check, nodes=6)
