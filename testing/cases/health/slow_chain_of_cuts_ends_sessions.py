#!/usr/bin/env python3
"""Four links between five nodes are cut 0.12 s apart, into the chain a - leader - b - other - c.
Nodes a, b and c stay a connected majority, so no session may end (P8). It does not show in every run.

CONTROL=1 leaves the last cut out."""

from speakers import *

CONTROL, GAP_S = os.environ.get("CONTROL") == "1", float(os.environ.get("GAP_S", "0.12"))


def check(lab):
    assert settle(lab)
    load = Load(["198.18.1.1", "198.19.0.3"], [f"198.19.1.{n}" for n in range(1, 31)], families=(V4,), prefixes=200, rate=30)
    load.start()
    time.sleep(1)
    leader = number(cluster(lab)["leader"])
    a, other, b, c = (it for it in range(5) if it != leader)
    for cut in [(other, b), (leader, b), (other, c), (a, leader)][: 3 if CONTROL else 4]:
        began = time.monotonic()
        lab.fault("cut", *cut)
        time.sleep(max(0, began + GAP_S - time.monotonic()))
    time.sleep(HOLD_S + 5)
    lost = [it.ended for it in load.sources + load.listeners if it.ended]
    return [f"{len(lost)} sessions ended: {set(lost)}"] * bool(lost)


run_lab(check, config(), nodes=5, flags=["--threads", 1], seconds=500)
