#!/usr/bin/env python3
"""The old cluster's budget leaves a shadow on the same machines no memory. The hand-over must be refused, and work with the default budget.

Promise: P6, for the machine as a whole."""

import os
import re
import time

from speakers import V4, say
from two_clusters import Pair, connect
from wiring import ended, main

MACHINE_MIB = os.sysconf("SC_PAGE_SIZE") * os.sysconf("SC_PHYS_PAGES") >> 20


def set_budget(side, line):
    with open(side.file) as file:
        side.net.write(os.path.basename(side.file), re.sub(r"budget_mib = \d+", line, file.read()))
    for words in ["diff"], ["apply", "--allow-loss"]:
        status, text = side.do("config", *words, side.file)
    assert status == 0, text


def check(net):
    pair = Pair(net, "same")
    pair.start()
    peers, since = [connect(net, f"198.19.0.{n}", [V4]) for n in (1, 2)], time.monotonic()
    set_budget(pair.old, f"budget_mib = {MACHINE_MIB}")
    refusal = pair.hand_over()
    say(*refusal)
    if "memory.budget_mib" not in "".join(refusal):
        return ["two clusters may each take the whole machine"]
    set_budget(pair.old, "")
    return pair.hand_over() + ended(peers, since)


main(check)
