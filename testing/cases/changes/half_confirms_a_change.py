#!/usr/bin/env python3
"""n3 is added to three nodes, but is not running yet. n2 dies, and a change is made. If that is confirmed "on a majority of the disks", it
must outlast a loss of power in which n1 loses its disk. n3 is started with the
others, and n0 is the last to boot.

CONTROL=1 starts n3 when it is added."""

from machines import *


def check(site):
    site.found([0, 1, 2])
    assert not site.tell(0, "config", "apply", site.file("mine.toml", site.text(range(4))))[0]
    for i in range(4):
        site.install(i, site.text(range(4)))
    if os.environ.get("CONTROL"):
        site.start(3)
        assert site.settle(3)
    time.sleep(1)
    site.kill(2)
    time.sleep(3)
    status, text = site.tell(0, "peer", "disable", "198.18.1.7", "--message", "leaks-routes", seconds=20)
    if status or "on a majority of the disks" not in text:
        return []
    time.sleep(1)
    site.kill(*range(4))
    site.wipe(1)
    site.start(1, 2, 3)
    site.settle(1, 15, whole=False)
    site.start(0)
    assert site.settle(0)
    site.tell(0, "show", "cluster")
    is_lost = "leaks-routes" not in site.do(0, "config", "show")[1]
    return ["the confirmed change is not in force"] * is_lost


on_site(check, nodes=4)
