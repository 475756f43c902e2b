#!/usr/bin/env python3
"""Two new machines are tried on a bench as n0 and n3, beside a third that is then removed, and are restarted there. n0 is a spare, and replaces the dead n0 of a running cluster of three; it gets the real
file, but its disk is not emptied. n3 is emptied, and started with a file of all four before it is added. Nothing fails, and no link is cut. "New nodes that are started too early wait until they are added"
(docs/deployment.md), "no one disk decides which cluster this is", and a rival takes nodes that are "all cut off from the rest" (docs/guarantees.md).

CONTROL=1 leaves n3 off, CONTROL=2 empties the spare's disk too, and CONTROL=3 removes no node on the bench."""

from machines import *

BAD, CONTROL = "198.18.1.7", os.environ.get("CONTROL")


def check(site):
    site.found([0, 3] + [4] * (CONTROL != "3"))
    assert CONTROL == "3" or not site.do(0, "node", "remove", "n4")[0]
    time.sleep(1)
    site.kill(0, 3, 4)
    site.start(0, 3)
    assert site.settle(0)
    time.sleep(1)
    site.kill(0, 3)
    spare = shutil.copy(site.path(0, "data/state"), site.path(0, "tried"))
    list(map(site.wipe, (0, 3)))
    site.found(range(3))
    assert not site.do(1, "peer", "disable", BAD)[0]
    clients = [Speaker(f"198.19.0.{i}") for i in range(1, 9)]
    site.kill(0)
    site.wipe(0)
    if CONTROL != "2":
        os.mkdir(site.path(0, "data"))
        shutil.copy(spare, site.path(0, "data/state"))
    site.install(3, site.text(range(4)))
    new = [0] + [3] * (CONTROL != "1")
    site.start(*new)
    time.sleep(20)
    for i in 1, 0:
        site.tell(i, "show", "cluster")
    print(*site.lab.log("aside|founding|in no cluster")[-8:], sep="\n")
    shown = {i: site.do(i, "config", "show") for i in range(4)}
    foreign = [f"n{i}" for i, (status, text) in shown.items() if not status and BAD not in text]
    ended = [it.ended for it in clients if it.ended]
    return [f"{len(ended)} of 8 sessions ended: {set(ended)}"] * bool(ended) + [f"{foreign} serve the bench's configuration, as a second cluster"] * bool(foreign)


on_site(check, nodes=5)
