#!/usr/bin/env python3
"""All three machines lose power, and one comes back with its clock at 1970, as with a flat battery and no time server until routing
returns. That node refuses every certificate as "not valid yet". A cold start needs three of three, so no cluster forms and no peer is served.

A small library that is preloaded into that node sets its time of day back, as a namespace cannot. It needs a C compiler.

Promises: D6, the nodes' clocks need not agree; O11, after a loss of power the cluster forms by itself; S10, certificates do not expire.

CONTROL=1 sets that clock to 1980."""

from disks import *

CLOCK = """
#define _GNU_SOURCE
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

int clock_gettime(clockid_t clock, struct timespec *time) {
    int failed = syscall(SYS_clock_gettime, clock, time);
    if (!failed && clock == CLOCK_REALTIME) time->tv_sec -= BACK;
    return failed;
}
"""


def check(net):
    back, library = int(time.time()) - 60 - 315_532_800 * CONTROL, f"{net.files}/clock.so"
    subprocess.run(["cc", "-shared", "-fPIC", f"-DBACK={back}", "-o", library, net.write("clock.c", CLOCK)], check=True)
    plant = Plant(net)
    plant.found([0, 1, 2])
    plant.kill(0, 1, 2)
    plant.start(0, 1)
    net.nodes[2] = net.spawn("n2", "n2", "env", f"LD_PRELOAD={library}", STRATUS, "run", *plant.place(2), "--threads", "1")
    if plant.connect("198.19.0.1", 30):
        return []
    plant.tell(0, "show", "cluster")
    print(*net.log("certificate")[-3:], sep="\n")
    return ["30 s after all three nodes started, there is no cluster, because one clock says 1970"]


wiring.main(check)
