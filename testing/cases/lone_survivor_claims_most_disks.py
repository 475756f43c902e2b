#!/usr/bin/env python3
"""One node of five goes on alone after `cluster recover`. A change must then not be said to be on a majority of the disks, and must be once the
four others are replaced."""

from machines import *

CLAIM = "on a majority of the disks"


def check(site):
    site.found(range(5))
    site.kill(*range(5))
    site.start(0)
    time.sleep(5)
    assert not site.tell(0, "cluster", "recover", "--force", *(it for i in range(1, 5) for it in ("--without", f"n{i}")))[0]
    failed, alone = site.tell(0, "peer", "disable", "198.19.0.7")
    assert not failed
    for i in range(1, 5):
        site.wipe(i)
    site.start(*range(1, 5))
    assert site.settle(0)
    replaced = site.tell(0, "peer", "enable", "198.19.0.7")[1]
    return ["one disk of five is called a majority"] * (CLAIM in alone) + ["five disks are not"] * (CLAIM not in replaced)


on_site(check, nodes=5)
