#!/usr/bin/env python3
"""A cluster of two, n0 and n1, has been through a few restarts. Two machines that are to be added, n2 and n3, were once tried on a bench with a namesake of n0 and of n1,
and not wiped. They have a lower stamp, are not listed, and are too few to found anything. After a loss of power n1's disk is empty, and all four machines boot.
"The cluster forms again by itself [...] although one disk may be empty" (docs/guarantees.md). CONTROL=1 leaves n2 and n3 off. CONTROL=2 leaves n1 its disk."""

from machines import *

BAD = "198.18.1.7"
CONTROL = os.environ.get("CONTROL")


def check(site):
    site.found(range(4))
    time.sleep(1)
    site.kill(*range(4))
    site.wipe(0)
    site.wipe(1)
    site.found([0, 1])
    for _ in range(2):
        time.sleep(0.5)
        site.kill(0, 1)
        site.start(0, 1)
        assert site.settle(0)
    assert not site.do(0, "peer", "disable", BAD)[0]
    site.kill(0, 1)
    if CONTROL != "2":
        site.wipe(1)
    site.start(0, 1)
    if CONTROL != "1":
        site.start(2, 3)
    if not site.settle(0, 30):
        print(*site.lab.log("WARN founding.*m0.log")[-1:])
        site.kill(2, 3)
        return ["the cluster has not formed after 30 s"] + ["nor 20 s after n2 and n3 were switched off"] * (not site.settle(0, 20))
    return ["the confirmed change is not in force"] * (BAD not in site.do(0, "config", "show")[1])


on_site(check, nodes=4)
