#!/usr/bin/env python3
"""Needs STRATUS_BIN to be a build with the feature `planted`. One node has an eighth of a core, and stays in service so.
Then a route sends export into an endless loop. That must take no node out of service (P6).

NICE=-10 runs the node and its rivals at that niceness, so that a higher priority wins it nothing, as under a quota.
"""

from common import *

NICE = int(os.environ.get("NICE", 0))


def check(lab):
    assert lab.log("planted bugs")
    peers = [Peer(f"198.19.0.{n}") for n in range(1, 13)]
    cores = os.sched_getaffinity(0)
    for node, pid in lab.pids().items():
        for thread in os.listdir(f"/proc/{pid}/task"):
            os.sched_setaffinity(int(thread), {max(cores)} if node == 2 else cores - {max(cores)})
            if node == 2 and NICE:
                os.setpriority(os.PRIO_PROCESS, int(thread), min(NICE, os.getpriority(os.PRIO_PROCESS, int(thread))))
    busy = ["nice", "-n", str(NICE), "taskset", "-c", str(max(cores)), "timeout", "15", "sh", "-c", "while :; do :; done"]
    hogs = [subprocess.Popen(busy) for _ in range(7)]
    time.sleep(6)
    assert not lab.depositions()
    Peer("198.19.1.1").announce("17.0.0.0/24", attribute(0x80, 4, struct.pack("!I", 4_200_000_072)))
    [it.wait() for it in hogs]
    print(*lab.log("one step"), sep="\n")
    return damage(lab, peers)


run(check, config())
