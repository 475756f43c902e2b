#!/usr/bin/env python3
"""Four nodes. One is dead, and the link between two followers is cut. One of those is taken out; the other stays in service, follows the leader's log and owns sessions.
It must be ready, and answer: "any node answers for the whole cluster" (docs/commands.md).

CONTROL=1 leaves the dead node alive."""

from asking import *


def check(lab):
    whole(lab)
    peers = [Speaker(f"198.19.1.{i}", (V4,)) for i in range(1, 13)]
    leader = number(fetch(lab, 0, "/v1/cluster")["leader"])
    a, b, dead = [it for it in range(4) if it != leader]
    if not CONTROL:
        lab.fault("kill", dead)
    time.sleep(3)
    lab.fault("cut", a, b)
    time.sleep(8)
    print(said(cli(lab, leader, "show", "cluster")))
    serving = [number(it["name"]) for it in fetch(lab, leader, "/v1/cluster")["nodes"] if it["state"] == "up"]
    assert not any(it.ended for it in peers), "a session ended"
    answers = {(it, path): get(lab, it, path) for it in serving for path in ("/ready", "/v1/summary")}
    return [f"n{node} is in service, and answers {path} with {it}" for (node, path), it in answers.items() if it[0] != 200]


run_lab(check, config(), nodes=4, seconds=60)
