#!/usr/bin/env python3
"""The three nodes that hold one session are drained, of seven, and the operator is told that each can be stopped. A short outage of the router
recalls drained nodes. Just then the operator cuts the power of all three. No session may end.

Promise: P7."""

from operating import *


def check(lab):
    assert settle(lab)
    peers = [Speaker("198.19.0.1", hold=30)]
    time.sleep(1)
    drained = [number(it["name"]) for it in cluster(lab)["nodes"] if it["stats"]["sessions"] + it["stats"]["copied_sessions"]]
    assert len(drained) == 3
    peers += [Speaker(f"198.19.0.{n}", hold=30) for n in range(2, 61)]
    asked = min(set(range(lab.nodes)) - set(drained))
    for node in drained:
        assert "can be stopped" in cli(lab, "node", "drain", f"n{node}", node=asked).stdout
    for node in range(lab.nodes):
        lab.fault("lose", 100, node, "port=peers", "way=in", "peer=198.19.0.0/24")
    assert wait_for(lambda: time.sleep(0.2) or cluster(lab, asked)["last_resorts"], 18), "no node was recalled"
    lab.fault("heal")
    time.sleep(8)
    print(said(cli(lab, "show", "cluster", node=asked)))
    pids = lab.pids()
    for node in drained:
        os.kill(int(pids[node]), 9)
    time.sleep(35)
    lost = [it.ended for it in peers if it.ended]
    return [f"{len(lost)} of {len(peers)} sessions ended: {set(lost)}"] * bool(lost)


run_lab(check, both_versions(hold=30), nodes=7, seconds=120)
