#!/usr/bin/env python3
"""n3 is removed, and its key is used with a cluster of its own making, under the same names and with more changes. After a loss of power n0 has an empty disk and its
first file. n1 and n2 have sound disks, and must not take that record. Once n3 is stopped and n0 emptied again, the cluster must form with what it had."""

from machines import *


def check(site):
    site.found([0, 1, 2, 3])
    assert not site.do(0, "node", "remove", "n3")[0]
    time.sleep(2)
    site.kill(0, 1, 2, 3)
    real = site.installed(0)
    for i in range(4):
        shutil.move(site.path(i, "data"), site.path(i, "true"))
    site.found([0, 1, 2, 3])
    for host in range(7, 17):
        assert not site.do(0, "peer", "disable", f"198.18.1.{host}")[0]
    time.sleep(1)
    site.kill(0, 1, 2, 3)
    for i in range(3):
        site.wipe(i)
        site.install(i, real)
    for i in 1, 2:
        shutil.move(site.path(i, "true"), site.path(i, "data"))
    site.start(0, 3)
    time.sleep(3)
    site.start(1, 2)
    time.sleep(12)
    is_forged = lambda i: "disabled_peers" in site.do(i, "config", "show", seconds=8)[1]
    found = [f"n{i} has taken the forged configuration" for i in (1, 2) if is_forged(i)]
    site.kill(0, 3)
    site.wipe(0)
    site.start(0)
    return found or ["the cluster does not come back as it was"] * (not site.settle(1) or is_forged(1))


on_site(check, nodes=4)
