#!/usr/bin/env python3
"""A cluster of the release before began as n0 alone, and was grown to three. n0's machine is replaced, and gets the newest package and its first
file. No link is cut, and both members call it. A file with one node "stops as soon as a node of a larger cluster calls it", and "a node that
refuses its call, or whose call it refuses, is not cut off" (docs/guarantees.md).

OLD_STRATUS names the earlier program. CONTROL=1 runs the present one on all."""

from machines import *

OLD = STRATUS if os.environ.get("CONTROL") else os.environ.get("OLD_STRATUS") or sys.exit(2)


def check(site):
    site.install(0, site.text([0]))
    site.start(0, program=OLD)
    assert site.settle(0, whole=False)
    site.kill(0)
    site.found([0, 1, 2], program=OLD)
    client = Speaker("198.19.0.1")
    time.sleep(1)
    site.kill(0)
    time.sleep(2)
    site.wipe(0)
    site.install(0, site.text([0]))
    site.start(0)
    time.sleep(14)
    for i in 1, 0:
        site.tell(i, "show", "cluster")
    lone = site.cluster(0)
    is_split = bool(lone and len(lone["nodes"]) == 1 and site.cluster(1))
    return ["two clusters serve one address"] * is_split + [f"the client's session ended: {client.ended}"] * bool(client.ended)


on_site(check)
