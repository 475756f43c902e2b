#!/usr/bin/env python3
"""A node that crashes each time it has got its work back is never damped.

Three nodes. A follower crashes and is started again, six times, each time as soon as it owns shards again. After the sixth
failure it must be healthy for 0.3 s x 2^5, which is 9.6 s, before it gets work. CONTROL=1 pauses it for half a second instead."""

from asking import *


def check(lab):
    whole(lab)
    leader = number(cluster(lab)["leader"])
    node, client = (leader + 1) % 3, Speaker("198.19.1.1")

    def has_work():
        shown = fetch(lab, leader, "/v1/cluster")
        return shown and any(it["name"] == f"n{node}" and it["state"] == "up" and it["shards"] for it in shown["nodes"])

    for failure in range(1, 7):
        lab.fault("pause" if CONTROL else "crash", node)
        time.sleep(0.5)
        assert until(lambda: not has_work(), 5)
        lab.fault("resume" if CONTROL else "restart", node)
        began = time.monotonic()
        assert until(has_work, 40, 0.02)
        waited = time.monotonic() - began
        say(f"failure {failure}: n{node} has work again after {waited:.1f} s")
    assert not client.ended
    return [f"after six failures in a row n{node} had its work back in {waited:.1f} s"] * (waited < 5)


run_lab(check, config(), flags=["--threads", 1], seconds=119)
