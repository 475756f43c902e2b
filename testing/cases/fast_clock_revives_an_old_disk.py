#!/usr/bin/env python3
"""A cluster of three first starts while the machines' clocks are an hour fast, as before their first NTP step. They are right from then on. Later all
disks are lost, the cluster begins again from its file, and a peer is disabled, which all three disks save. The power fails, and n2 alone comes back
with a backup from before. The cluster forms "with the last configuration that it confirmed, although one disk may be empty, old, corrupt or full", and
"the time of day plays no part" (docs/guarantees.md). Needs cc, for a library that shifts the time of day.

CONTROL=1 has right clocks all along."""

from machines import *

BAD = "198.18.1.7"
SHIFT = """#include <time.h>
#include <unistd.h>
#include <sys/syscall.h>
int clock_gettime(clockid_t id, struct timespec *at) {
    int failed = syscall(SYS_clock_gettime, id, at);
    if (id == CLOCK_REALTIME) at->tv_sec += %d;
    return failed;
}"""


def check(site):
    library = f"{site.folder}/shift.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, site.file("shift.c", SHIFT % (0 if os.environ.get("CONTROL") else 3600))], check=True)
    fast = site.file("fast", f'#!/bin/sh\nLD_PRELOAD={library} exec {STRATUS} "$@"\n')
    os.chmod(fast, 0o755)
    site.found(range(3), program=fast)
    site.kill(0, 1, 2)
    site.start(0, 1, 2)
    assert site.settle(0) and not site.do(0, "peer", "disable", "198.18.1.20")[0]
    time.sleep(1)
    backup = shutil.copy(site.path(2, "data/state"), site.path(2, "backup"))
    site.kill(0, 1, 2)
    for i in range(3):
        site.wipe(i)
    site.start(0, 1, 2)
    assert site.settle(0) and not site.do(0, "peer", "disable", BAD)[0]
    time.sleep(2)
    site.kill(0, 1, 2)
    shutil.copy(backup, site.path(2, "data/state"))
    site.start(0, 1, 2)
    assert site.settle(0)
    site.tell(0, "show", "cluster")
    try:
        Speaker(BAD, patience=2)
        return ["one old disk has outranked two good ones: the confirmed change is not in force, and the peer has a session"]
    except OSError:
        return []


on_site(check)
