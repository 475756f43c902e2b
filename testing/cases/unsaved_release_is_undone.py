#!/usr/bin/env python3
"""Needs STRATUS_BIN to be a build with the feature `planted`. A route is quarantined, and n0 is cut off. The disks of n1 and n2 are full when the
operator releases the peer. Both are restarted with room, and the cut heals. The release must hold, or the command must have failed and said why.
CONTROL=1 leaves the disks sound, and the command must then succeed."""

from machines import *

PANIC_IN_EXPORT = attribute(0x80, 4, struct.pack("!I", 4_200_000_061))


def check(site):
    site.found([0, 1, 2])
    source, _client = Speaker("198.19.0.2"), Speaker("198.19.0.1")
    source.send(source.announcement([route(V4, "17.0.0.0/16")], PANIC_IN_EXPORT))
    assert wait_for(lambda: site.json(0, "show", "quarantine"), 25), "nothing was quarantined"
    source.hang_up(True)
    assert site.settle(0)
    time.sleep(3)
    site.lab.fault("partition", 0)
    time.sleep(3)
    blocks = [] if os.environ.get("CONTROL") else [site.path(i, "data/state.new") for i in (1, 2)]
    list(map(os.mkdir, blocks))
    failed, words = site.tell(1, "peer", "release", "198.19.0.2")
    assert not failed or blocks and "has not saved" in words
    assert not site.json(1, "show", "quarantine")
    time.sleep(1)
    site.kill(1, 2)
    list(map(os.rmdir, blocks))
    site.start(1, 2)
    site.lab.fault("heal")
    assert site.settle(1)
    time.sleep(4)
    site.tell(0, "show", "quarantine")
    return ["the peer is quarantined again, although it has sent nothing since its release"] * bool(not failed and site.json(0, "show", "quarantine"))


on_site(check)
