#!/usr/bin/env python3
"""Under churn, each node's control thread stops for 0.4 s, as on a stolen vCPU, while its other threads run. Needs ptrace.

No node may be taken out (I15). A control thread that stays stopped must still get its node taken out, and no session may end (P8).
"""

from speakers import *


def control_thread(lab, node):
    return next(tid for tid, name in threads_of(lab.pids()[node]).items() if name == "control")


def stop_for(lab, node, seconds):
    """Returns whether a node was taken out meanwhile."""
    assert settle(lab)
    before = lab.depositions()
    thaw = freeze(control_thread(lab, node))
    time.sleep(seconds)
    thaw()
    # Nodes that have lately paused give the others more time.
    time.sleep(8)
    say(f"n{node}'s control thread stopped for {seconds} s:", *lab.depositions()[len(before) :])
    return lab.depositions() != before


def check(lab):
    assert settle(lab)
    load = standard_load(20)
    assert not load.verdict()
    load.start()
    found = [f"n{node} was taken out" for node in range(lab.nodes) if stop_for(lab, node, 0.4)]
    found += ["a node without heartbeats stayed in service"] * (not stop_for(lab, 0, 1.2))
    return found + load.verdict()


run_lab(check, both_versions(), int(os.environ.get("NODES", 3)), ["--threads", 3])
