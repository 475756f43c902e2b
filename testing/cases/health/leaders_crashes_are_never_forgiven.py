#!/usr/bin/env python3
"""Three nodes. Every 35 s the leader crashes, and is started again a second later. Each node serves for over a minute between its crashes,
and a failure is forgiven after 30 s of service, so it must be back as soon after its fourth crash as after its first. It takes five minutes.

CONTROL=1: the two followers crash in turn instead.
"""

from asking import *


def check(lab):
    whole(lab)
    client, waits = Speaker("198.19.1.1"), []
    for turn in range(8):
        time.sleep(33 * bool(turn))
        node = (number(cluster(lab)["leader"]) + (1 + turn % 2) * CONTROL) % 3

        def has_work():
            shown = fetch(lab, (node + 1) % 3, "/v1/cluster")
            return shown and any(it["name"] == f"n{node}" and it["state"] == "up" and it["shards"] for it in shown["nodes"])

        lab.fault("crash", node)
        time.sleep(1)
        lab.fault("restart", node)
        began = time.monotonic()
        assert until(has_work, 40, 0.05)
        waits.append(time.monotonic() - began)
        say(f"n{node} has work again after {waits[-1]:.1f} s")
    assert not client.ended
    return [f"the wait has grown from {waits[0]:.1f} to {waits[-1]:.1f} s"] * (min(waits[-2:]) > max(waits[:2]) + 0.7)


run_lab(check, config(), flags=["--threads", 1], seconds=400)
