#!/usr/bin/env python3
"""Needs STRATUS_BIN to be a build with the feature `planted`. A route is quarantined. Two nodes of three crash and start again, while the third runs on.
"The quarantine is lost only if all nodes restart at once" (docs/runbook.md), so `show quarantine` must still name the peer.

CONTROL=1 restarts the two in turn."""

from machines import *

PANIC_IN_EXPORT = attribute(0x80, 4, struct.pack("!I", 4_200_000_061))


def check(site):
    site.found([0, 1, 2])
    source, _client = Speaker("198.19.0.2"), Speaker("198.19.0.1")
    source.send(source.announcement([route(V4, "17.0.0.0/16")], PANIC_IN_EXPORT))
    assert wait_for(lambda: site.json(0, "show", "quarantine"), 15), "nothing was quarantined"
    for machines in [[1], [2]] if os.environ.get("CONTROL") else [[1, 2]]:
        assert site.settle(0)
        site.kill(*machines)
        site.start(*machines)
        time.sleep(1)
    assert site.settle(0)
    site.tell(0, "show", "quarantine")
    return [] if site.json(0, "show", "quarantine") else ["the quarantine is lost, although n0 never restarted"]


on_site(check)
