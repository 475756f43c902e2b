#!/usr/bin/env python3
"""A cluster of three is to grow by n3 and n4. The two machines were tried on a bench, as a pair. Both get the real file with all five nodes, but only n4's data folder is emptied. They are started, n4 first and n3 4.6 s later (GAP), before
they are added. Nothing fails, and no link is cut. "New nodes that are started too early wait until they are added" (docs/deployment.md); "no one disk decides which cluster this is", and "a node that refuses
its call [...] is not cut off: if that serves [...] it founds none" (docs/guarantees.md).

BOTH=1 empties neither. ORDER=34 starts n3 first. CONTROL=1 empties both, and CONTROL=2 adds the two before they start."""

from machines import *

BAD, CONTROL = "198.18.1.7", os.environ.get("CONTROL")


def check(site):
    site.found([3, 4])
    time.sleep(1)
    site.kill(3, 4)
    for i in [] if os.environ.get("BOTH") else [3, 4] if CONTROL == "1" else [4]:
        site.wipe(i)
    site.found(range(3))
    assert not site.do(1, "peer", "disable", BAD)[0]
    clients = [Speaker(f"198.19.0.{i}") for i in range(1, 9)]
    for i in 3, 4:
        assert CONTROL != "2" or not site.do(0, "node", "add", f"n{i}", f"192.0.2.{10 + i}:7179")[0]
        site.install(i, site.text(range(5)))
    for i in map(int, os.environ.get("ORDER", "43")):
        site.start(i)
        time.sleep(float(os.environ.get("GAP", 4.6)))
    time.sleep(15)
    for i in 0, 3:
        site.tell(i, "show", "cluster")
    print(*site.lab.log("aside|founding|in no cluster|runs release")[-8:], sep="\n")
    shown = {i: site.do(i, "config", "show") for i in range(5)}
    foreign = [f"n{i}" for i, (status, text) in shown.items() if not status and BAD not in text]
    ended = [it.ended for it in clients if it.ended]
    return [f"{len(ended)} of 8 sessions ended: {set(ended)}"] * bool(ended) + [f"{foreign} serve the bench's configuration, as a second cluster"] * bool(foreign)


on_site(check, nodes=5)
