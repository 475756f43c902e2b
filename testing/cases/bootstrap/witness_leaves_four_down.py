#!/usr/bin/env python3
"""A cluster of two is grown to four. In a loss of power n0 loses its disk, and n1 does not come back. n0 still has its first file, which
names n1, a present member. Three of four run, and one disk is empty, so the cluster must form (docs/guarantees.md).

CONTROL=1 gives n0 the new file."""

from machines import *


def check(site):
    site.found([0, 1])
    assert not site.do(0, "config", "apply", site.file("mine.toml", site.text(range(4))))[0]
    for i in [2, 3] + [0] * bool(os.environ.get("CONTROL")):
        site.install(i, site.text(range(4)))
    site.start(2, 3)
    assert site.settle(2)
    time.sleep(0.5)
    site.kill(0, 1, 2, 3)
    site.wipe(0)
    site.start(0, 2, 3)
    return ["three of four nodes form no cluster"] * (not site.settle(2, 15, whole=False))


on_site(check, nodes=4)
