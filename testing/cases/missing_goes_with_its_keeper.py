#!/usr/bin/env python3
"""Four disks of five are lost, and the fifth node joins late, with the only copy of a change. That node then goes down, and is removed, as the runbook advises. With
`full` it runs on, but its disk takes no save. It "keeps it, and `show cluster` says so until it has been put back" (docs/guarantees.md).

CONTROL=1 leaves that node and its disk alone."""

from machines import *

IS_CONTROL = bool(os.environ.get("CONTROL"))


def check(site):
    site.found(range(5))
    assert not site.do(0, "peer", "disable", "198.18.1.7")[0]
    time.sleep(1)
    site.kill(*range(5))
    list(map(site.wipe, range(4)))
    site.start(*range(4))
    assert site.settle(0, whole=False)
    if "full" in sys.argv and not IS_CONTROL:
        os.mkdir(site.path(4, "data/state.new"))
    site.start(4)
    assert site.settle(4)
    time.sleep(2)
    if "full" not in sys.argv and not IS_CONTROL:
        site.kill(4)
        assert site.settle(0, whole=False)
        status, words = site.tell(0, "node", "remove", "n4")
        if status or "kept" in words:
            return []
        assert site.settle(0)
    return ["the cluster lacks a confirmed change, and nothing says so"] * ("Missing" not in site.tell(0, "show", "cluster")[1])


on_site(check, nodes=5)
