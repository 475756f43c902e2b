#!/usr/bin/env python3
"""Three nodes crash in turn, one every five seconds, and each is started again after half a second. So two always run and vote.
No session may end. CONTROL=1: the next crash waits until the cluster is whole."""

from asking import *


def check(lab):
    whole(lab)
    peers = [Speaker(f"198.19.1.{i + 1}") for i in range(6)]
    for turn in range(16):
        lab.fault("crash", turn % 3)
        time.sleep(0.5)
        lab.fault("restart", turn % 3)
        time.sleep(4)
        if CONTROL:
            whole(lab)
        shown = cluster(lab) or {}
        say(f"crash {turn + 1}, of n{turn % 3}: it can take {shown.get('failures_tolerated')} more")
        if lost := [it.ended for it in peers if it.ended]:
            return [f"{len(lost)} of {len(peers)} sessions ended: {set(lost)}"]
    return []


run_lab(check, config(), flags=["--threads", 1], seconds=200)
