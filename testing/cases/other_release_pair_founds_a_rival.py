#!/usr/bin/env python3
"""A cluster of the earlier release has grown from two nodes to five. The machines of the first two are replaced, and get the newest package and their
first file. No link is cut, and the three members call them. "A node that refuses its call, or whose call it refuses, is not cut off: if that serves
[...] it founds none" (docs/guarantees.md), and one that is too far ahead "stays out" (docs/deployment.md).

OLD_STRATUS names the earlier program. CONTROL=1 runs the newest on all machines."""

from machines import *

OLD = STRATUS if os.environ.get("CONTROL") else os.environ.get("OLD_STRATUS") or sys.exit(2)


def check(site):
    old = lambda i, *words: site.do(i, *words, program=OLD, seconds=40)[0]
    for i in range(5):
        site.install(i, site.text(range(2 if i < 2 else 5)))
    site.start(0, 1, program=OLD)
    assert not old(0, "wait")
    for count in 3, 4, 5:
        assert not old(0, "config", "apply", "--force", site.file("mine.toml", site.text(range(count))))
        site.start(count - 1, program=OLD)
        assert not old(count - 1, "wait", "--redundant")
    client = Speaker("198.19.0.1")
    for i in 0, 1:
        site.kill(i)
        site.wipe(i)
        time.sleep(3)
    assert not client.ended
    site.start(0, 1)
    time.sleep(12)
    theirs = site.cluster(0)
    site.tell(0, "show", "cluster")
    is_split = not site.tell(2, "show", "cluster", program=OLD)[0] and theirs and len(theirs["nodes"]) == 2
    return ["two clusters serve one address"] * bool(is_split) + [f"the client's session ended: {client.ended}"] * bool(client.ended)


on_site(check, nodes=5)
