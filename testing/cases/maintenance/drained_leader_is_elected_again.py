#!/usr/bin/env python3
"""Five nodes. n0 is drained, n3 and n4 die one after the other, and then the link between n1 and n2 is cut. Only n0 still reaches a quorum.
It must keep the lead, and one of the other two serve the sessions.

CONTROL=1: n0 is not drained.
"""

from speakers import *


def check(lab):
    load = Load(["198.19.0.1", "198.19.0.2"], [f"198.19.0.{it}" for it in range(10, 20)], (V4,))
    if not CONTROL:
        assert lab.on(1, STRATUS, "node", "drain", "n0").returncode == 0
    for node in (3, 4):
        lab.fault("kill", node)
        time.sleep(4)
    load.start()
    before = len(lab.log("leading the cluster"))
    lab.fault("lose", 100, 1, "port=nodes", "way=both", "with=2")
    time.sleep(15)
    complaints, elections = load.verdict(), len(lab.log("leading the cluster")) - before
    say(f"{elections} elections; the longest pause was {load.longest_pause:.1f} s")
    return complaints + [f"{elections} elections in 15 s"] * (elections > 4)


CONTROL = os.environ.get("CONTROL") == "1"
run_lab(check, config(), nodes=5, flags=("--threads", 1), seconds=100)
