#!/usr/bin/env python3
"""Five nodes. One of them is still carrying out `cluster stop --force` when it meets nodes that have had no such order.

Three are dead, and it is paused during the command. It wakes once the others have been started again, and reaches them 2 s later. Their new sessions must go on.
With HEAL it is cut off together with the node that is asked, which has no copy of a session and so nothing to wait for.
The cut ends 7 s later. Then either all nodes must stop, or the session must go on. With PAUSED as well, it sleeps through the command.
"""

from speakers import *


def after_a_restart(lab):
    peers = [Speaker(f"198.19.1.{i + 101}", hold=90) for i in range(24)]
    time.sleep(1)
    lab.fault("kill", 1, 2, 3)
    lab.fault("pause", 4)
    say(lab.on(0, STRATUS, "cluster", "stop", "--force").stdout)
    assert wait_for(lambda: list(lab.pids()) == [4], 10)
    lab.fault("restart", 0, 1, 2, 3)
    assert wait_for(lambda: (cluster(lab, 0) or {}).get("settled"), 30)
    peers = [Speaker(f"198.19.1.{i + 1}", hold=90) for i in range(24)]
    lab.fault("partition", 4)
    lab.fault("resume", 4)
    time.sleep(2)
    lab.fault("heal")
    assert wait_for(lambda: 4 not in lab.pids(), 30)
    time.sleep(2)
    lost = [it.ended for it in peers if it.ended]
    return [f"{len(lost)} of {len(peers)} sessions of the new cluster have ended: {set(lost)}"] * bool(lost)


def after_a_heal(lab):
    peers = [Speaker("198.19.1.1", hold=90)]
    time.sleep(1)
    shown = lab.ask("show", "peer", "198.19.1.1")
    holders = [number(it) for it in [shown["owner"], *shown["standbys"]]]
    asked = min(set(range(5)) - set(holders))
    lab.fault("partition", asked, holders[1])
    time.sleep(2)
    if "PAUSED" in os.environ:
        lab.fault("pause", holders[1])
        background(lambda: time.sleep(5) or lab.fault("resume", holders[1]))
    background(lambda: time.sleep(7) or lab.fault("heal"))
    say(lab.on(asked, STRATUS, "cluster", "stop", "--force").stdout)
    assert wait_for(lambda: holders[1] not in lab.pids(), 30)
    time.sleep(3)
    running = list(lab.pids())
    return [f"the session has ended ({peers[0].ended}), and these nodes run: {running}"] * bool(running and peers[0].ended)


def check(lab):
    assert settle(lab)
    return after_a_heal(lab) if "HEAL" in os.environ else after_a_restart(lab)


run_lab(check, both_versions(hold=90), nodes=5)
