#!/usr/bin/env python3
"""Needs STRATUS_BIN to be a build with the feature `planted`. A route is quarantined, and n0 is cut off. The disks of n1 and n2 are full when the
operator releases the peer. Both are restarted with room, and the cut heals. The command must fail and say why. If the release is then lost,
the same command must succeed once there is room, and that release must outlast the same cut and restarts.
CONTROL=1 leaves the disks sound from the start."""

from machines import *

PANIC_IN_EXPORT = attribute(0x80, 4, struct.pack("!I", 4_200_000_061))


def check(site):
    site.found([0, 1, 2])
    source, _client = Speaker("198.19.0.2"), Speaker("198.19.0.1")
    source.send(source.announcement([route(V4, "17.0.0.0/16")], PANIC_IN_EXPORT))
    assert wait_for(lambda: site.json(0, "show", "quarantine"), 25), "nothing was quarantined"
    source.hang_up(True)
    for is_full in [False] if os.environ.get("CONTROL") else [True, False]:
        failed, words = release_and_restart(site, is_full)
        is_back = site.json(0, "show", "quarantine")
        assert is_back is not None, "n0 does not answer"
        if is_back and not failed:
            return ["the peer is quarantined again, although it has sent nothing since its release"]
        if bool(failed) != is_full or failed and "has not saved" not in words:
            return [f"with {'full' if is_full else 'sound'} disks the command ended with {failed}: {words}"]
        if not is_back:
            break
    return []


def release_and_restart(site, is_full):
    assert site.settle(0)
    time.sleep(3)
    site.lab.fault("partition", 0)
    time.sleep(3)
    blocks = [site.path(i, "data/state.new") for i in (1, 2) if is_full]
    list(map(os.mkdir, blocks))
    outcome = site.tell(1, "peer", "release", "198.19.0.2")
    assert site.json(1, "show", "quarantine") == []
    time.sleep(1)
    site.kill(1, 2)
    list(map(os.rmdir, blocks))
    site.start(1, 2)
    site.lab.fault("heal")
    assert site.settle(1)
    time.sleep(4)
    site.tell(0, "show", "quarantine")
    return outcome


on_site(check)
