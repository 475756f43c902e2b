#!/usr/bin/env python3
"""narrow_paced_takeover.py, where the cards fall from 30 to 8 Mbit/s three seconds before the restart. The peers' windows
were promised at the higher rate, so far more input waits for the links than they can soon carry."""

import os
import time

os.environ.setdefault("HOLD_S", "3")
import common


def fault_after_fall(lab, *words, fault=common.Lab.fault):
    if words[0] != "throttle":
        fault(lab, "throttle", os.environ.get("LATER_MBIT_S", 8), "all", "port=nodes")
        time.sleep(3)
    fault(lab, *words)


common.Lab.fault = fault_after_fall
import narrow_paced_takeover
