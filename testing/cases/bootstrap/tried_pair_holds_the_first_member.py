#!/usr/bin/env python3
"""A cluster of three is to grow by n3 and n4, which were tried as a pair on a bench. They have kept their disks, and have the real file of five. After a loss of power
n0, n3 and n4 boot, and n1 and n2 follow 6 s later. The operator switches n3 and n4 off 10 s after that. All three members run, with sound disks, so "the cluster forms
again by itself" (docs/guarantees.md). CONTROL=1 leaves n3 and n4 their bench's file."""

from machines import *

BAD = "198.18.1.7"


def check(site):
    site.found([3, 4])
    time.sleep(1)
    site.kill(3, 4)
    site.found(range(3))
    time.sleep(1)
    site.kill(*range(3))
    site.start(*range(3))
    assert site.settle(0) and not site.do(0, "peer", "disable", BAD)[0]
    for i in () if os.environ.get("CONTROL") else (3, 4):
        site.install(i, site.text(range(5)))
    site.kill(*range(3))
    site.start(0, 3, 4)
    time.sleep(6)
    site.start(1, 2)
    time.sleep(10)
    say("in a cluster:", [i for i in range(5) if site.cluster(i)])
    site.kill(3, 4)
    if not site.settle(1, 25, whole=False):
        print(*site.lab.log("WARN founding")[-3:], sep="\n")
        return ["the members have formed no cluster, although all run and nothing else does"]
    return ["the confirmed change is not in force"] * (BAD not in site.do(1, "config", "show")[1])


on_site(check, nodes=5)
