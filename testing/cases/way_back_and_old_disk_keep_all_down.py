#!/usr/bin/env python3
"""Needs OLD_STRATUS to be a program with protocol 6. A cluster of five runs this release. n4 is switched off, and the others go back to the earlier
release, under which n2 and n3 are replaced by n5 and n6. Then all are upgraded again as docs/deployment.md says, and n4 is started with them. Its disk is
merely old. The cluster must form "although one disk may be empty, old, corrupt or full" (docs/guarantees.md).

CONTROL=1 stays with this release throughout."""

from machines import *

EARLIER = STRATUS if os.environ.get("CONTROL") else os.environ.get("OLD_STRATUS") or sys.exit(2)


def check(site):
    site.found(range(5))
    assert not site.do(0, "peer", "disable", "198.18.1.7")[0]
    time.sleep(1)
    site.kill(*range(5))
    site.start(0, 1, 2, 3, program=EARLIER)
    assert site.settle(0, whole=False)
    members = [0, 1, 2, 3, 4]
    for old, new in (2, 5), (3, 6):
        members.append(new)
        assert not site.tell(0, "node", "add", f"n{new}", f"192.0.2.{10 + new}:7179", program=EARLIER)[0]
        site.install(new, site.text(members))
        site.start(new, program=EARLIER)
        assert site.settle(new, whole=False)
        time.sleep(2)
        assert not site.tell(0, "node", "remove", f"n{old}", program=EARLIER)[0]
        site.kill(old)
        members.remove(old)
    time.sleep(1)
    site.kill(*members)
    for i in members:
        site.install(i, site.text(members))
    site.start(*members)
    if site.settle(0, 30, whole=False):
        return []
    print(*site.lab.log("WARN (in no|founding).*m0.log")[-2:], sep="\n")
    site.kill(4)
    say("once n4 is stopped, the others form a cluster:", bool(site.settle(0, 15, whole=False)))
    return ["all five nodes run, and one old disk keeps the cluster from forming"]


on_site(check, nodes=7)
