#!/usr/bin/env python3
"""paced_takeover.py, where each node has 30 Mbit/s to the others. Input then waits for those links, and not for credit."""

import os

os.environ.setdefault("HOLD_S", "3")
os.environ.setdefault("FLOOD_S", "20")
import common


def run_narrow(check, *rest, run=common.run, **options):
    def narrow_check(lab):
        lab.fault("throttle", os.environ.get("MBIT_S", 30), "all", "port=nodes")
        return check(lab)

    run(narrow_check, *rest, **options)


common.run = run_narrow
import paced_takeover
