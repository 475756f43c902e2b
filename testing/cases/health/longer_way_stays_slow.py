#!/usr/bin/env python3
"""The round trip between all nodes grows by DELAY ms (default 160) under light churn, as when their traffic takes a detour. 6 s later a client connects.
Its table has 12 MB, which must cross the links to its standbys. It must have that within 30 s (P3), and no session may end.

CONTROL=1: the round trip grows by 80 ms.
"""

from speakers import *

DELAY = 80 if os.environ.get("CONTROL") == "1" else int(os.environ.get("DELAY", 160))


def check(lab):
    load = Load(["198.19.0.1", "198.19.0.2"], [f"198.19.0.{it}" for it in range(10, 16)], (V4,), prefixes=6000, padding=2000, rate=20)
    complaints = load.verdict()
    load.start()
    for step in range(1, 5):
        lab.fault("delay", DELAY * step // 8, "all", "port=nodes")
        time.sleep(0.3)
    time.sleep(6)
    began, late = time.monotonic(), load.listener("198.19.0.20")
    is_whole = wait_for(lambda: time.sleep(0.1) or len(late.table) == len(load.keys), 30)
    say(f"{len(late.table)} routes in {time.monotonic() - began:.1f} s; {len(lab.depositions())} nodes were taken out")
    return complaints + ["the table took over 30 s"] * (not is_whole) + load.verdict()


run_lab(check, config(), seconds=150)
