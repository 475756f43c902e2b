#!/usr/bin/env python3
"""long_path_filter.py, where the customer first earns credit with input that costs nothing: withdrawals of a route that it
does not have. What it has earned must not let it queue minutes of import before other peers' changes."""

import os

os.environ.setdefault("TERMS", "8000")
os.environ.setdefault("LENGTH", "4")
import common

CHEAP = common.update(withdrawn=common.nlri("99.0.0.0/24") * 1000) * 1000


def begin_cheaply(action, *args, background=common.background):
    def cheap_first(peer):
        peer.send(CHEAP)
        action(peer)

    return background(cheap_first if action.__name__ == "attack" else action, *args)


common.background = begin_cheaply
import long_path_filter
