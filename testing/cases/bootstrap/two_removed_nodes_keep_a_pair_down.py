#!/usr/bin/env python3
"""A cluster began with n0 and n1, was grown by n2 and n3, and lost the first two by removal. Those were wiped, and have their first file. n2 still has
the file that it was added with, which names the member n3. After a loss of power n2's disk is empty, and the two removed machines boot too, a little before n3.
"A removed node cannot keep a cluster from forming in this way, as it lacks the members' newest secret" (docs/guarantees.md).
CONTROL=1 leaves the removed machines off."""

from machines import *

BAD = "198.18.1.7"


def check(site):
    site.found([0, 1])
    assert not site.do(0, "config", "apply", site.file("mine.toml", site.text(range(4))))[0]
    for i in 2, 3:
        site.install(i, site.text(range(4)))
    site.start(2, 3)
    assert site.settle(3)
    for i in 0, 1:
        assert site.settle(2) and not site.do(2, "node", "remove", f"n{i}")[0]
        site.kill(i)
    assert site.settle(3) and not site.do(3, "peer", "disable", BAD)[0]
    time.sleep(1)
    site.kill(*range(4))
    list(map(site.wipe, range(3)))
    site.start(2, *() if os.environ.get("CONTROL") else (0, 1))
    time.sleep(0.5)
    site.start(3)
    if not site.settle(3, 25, whole=False):
        site.kill(0, 1)
        return ["no cluster has formed after 25 s"] + ["nor 15 s after the removed machines were switched off"] * (not site.settle(3, 15, whole=False))
    return ["the confirmed change is not in force"] * (BAD not in site.do(3, "config", "show")[1])


on_site(check, nodes=4)
