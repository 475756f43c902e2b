#!/usr/bin/env python3
"""Four disks of five are lost, and the fifth node joins late, with the only copy of a change. It then goes down, and later the others lose power.
"`show cluster` says so until it has been put back" (docs/guarantees.md). In the end the node returns with an empty disk, and there is nothing to put back.

CONTROL=1 leaves that node running."""

from machines import *


def check(site):
    site.found(range(5))
    assert not site.do(0, "peer", "disable", "198.18.1.7")[0]
    time.sleep(0.5)
    site.kill(*range(5))
    for i in range(4):
        site.wipe(i)
    site.start(*range(4))
    assert site.settle(0, whole=False)
    site.start(4)
    assert site.settle(4)
    time.sleep(1)
    is_told = lambda: "Missing" in site.tell(0, "show", "cluster")[1]
    assert is_told()
    if os.environ.get("CONTROL"):
        return []
    site.kill(4)
    assert site.settle(0, whole=False)
    found = ["nothing is said while that node is down"] * (not is_told())
    site.kill(*range(4))
    site.start(*range(4))
    assert site.settle(0, whole=False)
    found += ["nor after a loss of power"] * (not is_told())
    site.wipe(4)
    site.start(4)
    assert site.settle(4)
    time.sleep(1)
    site.kill(4)
    assert site.settle(0, whole=False)
    return found + ["a file that is gone is still named"] * is_told()


on_site(check, nodes=5)
