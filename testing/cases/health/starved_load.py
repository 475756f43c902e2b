#!/usr/bin/env python3
"""Four nodes share one core with so many busy loops (RIVALS) that each has about a hundredth of it. Sixty peers with a hold time
of 9 s send their routes at once, and the leader is killed. No session may end (P1).

CONTROL=1: there are no busy loops.
"""

import os
import subprocess
import time

from common import background, config
from shares import CONTROL, table
from speakers import V4, Speaker, run_lab, say, threads_of

RIVALS = 0 if CONTROL else int(os.environ.get("RIVALS", "90"))
SECONDS = 40


def check(lab):
    peers = [Speaker(f"198.18.1.{n}", (V4,)) for n in range(1, 61)]
    tables = [table(it, 2000 * n, 2000) for n, it in enumerate(peers)]
    *others, core = sorted(os.sched_getaffinity(0))
    for thread in threads_of(os.getpid()):
        os.sched_setaffinity(thread, others)
    for pid in lab.pids().values():
        for thread in threads_of(pid):
            os.sched_setaffinity(thread, {core})
    busy = ["taskset", "-c", str(core), "timeout", str(SECONDS), "sh", "-c", "while :; do :; done"]
    rivals = [subprocess.Popen(busy) for _ in range(RIVALS)]
    time.sleep(3)
    for peer, routes in zip(peers, tables, strict=True):
        background(peer.send, routes)
    time.sleep(0.4)
    lab.fault("kill", "leader")
    killed_at = time.monotonic()
    time.sleep(SECONDS - 4)
    for it in rivals:
        it.wait()
    say(f"the longest silence that ended was {max(it.longest_silence for it in peers):.1f} s")
    print(*lab.log("leading|suspending|out of service|taken over"), sep="\n")
    say("ended at", sorted(round(it.ended_at - killed_at, 1) for it in peers if it.ended))
    ended = [it.ended for it in peers if it.ended]
    return [f"{len(ended)} of 60 sessions ended: {set(ended)}"] * bool(ended)


run_lab(check, config(), nodes=4, flags=("--threads", 1), seconds=150)
