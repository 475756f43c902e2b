#!/usr/bin/env python3
"""A cluster of six first starts with clocks that are an hour fast, and later begins again from its file. It then removes n5. The power fails, and n4 alone
comes back with a backup from before, whose number is higher and which lacks the secret of that removal. Four of five have sound disks, so the cluster must
form, "although one disk may be empty, old, corrupt or full" (docs/guarantees.md). Needs cc, for a library that shifts the time of day.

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
    site.found(range(6), program=fast)
    time.sleep(1)
    backup = shutil.copy(site.path(4, "data/state"), site.path(4, "backup"))
    site.kill(*range(6))
    for i in range(6):
        site.wipe(i)
    site.found(range(6))
    assert not site.do(0, "node", "remove", "n5")[0] and not site.do(0, "peer", "disable", BAD)[0]
    time.sleep(2)
    site.kill(*range(6))
    shutil.copy(backup, site.path(4, "data/state"))
    site.start(*range(5))
    if not site.settle(0, 45, whole=False):
        site.tell(0, "show", "cluster", seconds=8)
        print(*site.lab.log("WARN (joining|in no|starting).*m[04].log")[-5:], sep="\n")
        site.kill(4)
        say("once n4 is stopped, the others form a cluster:", bool(site.settle(0, 45, whole=False)))
        return ["one old disk keeps four sound nodes from forming the cluster"]
    return ["the change is lost"] * (BAD not in site.do(0, "config", "show")[1])


on_site(check, nodes=6)
