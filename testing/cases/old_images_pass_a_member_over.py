#!/usr/bin/env python3
"""Needs OLD_STRATUS to be a program with protocol 6. A cluster of n0 and n1 grows to five, and those two are removed. The rest go back to the earlier release for a
moment, and are upgraded again. After a loss of power the two old machines boot with old disks, together with the member n2, which calls them. n3 and n4 boot 8 s later.
A node founds none if one that refuses it "has a newer configuration", and a rival takes nodes that are "all cut off from the rest" (docs/guarantees.md).

CONTROL=1 makes the same restarts, and stays with this release."""

from machines import *

EARLIER = STRATUS if os.environ.get("CONTROL") else os.environ.get("OLD_STRATUS") or sys.exit(2)


def check(site):
    site.found([0, 1])
    time.sleep(1)
    images = [shutil.copy(site.path(i, "data/state"), site.path(i, "image")) for i in (0, 1)]
    for count in 4, 5:
        assert not site.do(0, "config", "apply", site.file("mine.toml", site.text(range(count))))[0]
        for i in set(range(count)) - set(site.running):
            site.install(i, site.text(range(5)))
            site.start(i)
        assert site.settle(count - 1)
    for i in 0, 1:
        assert site.settle(2) and not site.do(2, "node", "remove", f"n{i}")[0]
        site.kill(i)
        shutil.copy(images[i], site.path(i, "data/state"))
    for i in 2, 3, 4:
        site.install(i, site.text([2, 3, 4]))
    for program in EARLIER, STRATUS:
        time.sleep(1)
        site.kill(2, 3, 4)
        site.start(2, 3, 4, program=program)
        assert site.settle(2)
    time.sleep(1)
    site.kill(2, 3, 4)
    site.start(2, 0, 1)
    time.sleep(8)
    site.start(3, 4)
    is_up = site.settle(2, 15, whole=False)
    for i in 2, 0:
        site.tell(i, "show", "cluster")
    return ["the removed machines have founded a rival"] * bool(site.cluster(0)) + ["the members form no cluster"] * (not is_up)


on_site(check, nodes=5)
