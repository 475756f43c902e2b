#!/usr/bin/env python3
"""Bug 2120. A cluster with a small table hands its sessions over, and one peer then sends many routes.

The new cluster's table is only seconds old, but its clients have long been served. Another peer's changes must go on reaching them.
"""

import time

import wiring
from speakers import V4, Load, say
from upgrade import pair_of

FLOOD_S, LONGEST_PAUSE_S = 10, 4
# The clients are sent only the other peers' routes, so the flood costs export nothing.
POLICY = """
[policy.few]
default = "reject"
term = [{ match.prefix = ["16.0.0.0/8 le 24"], then.action = "accept" }]
"""


def routes(first, count):
    """They are spread over all shards."""
    return [(V4, b"\x18" + (0x200000 + n * 40503 % 0x400000).to_bytes(3, "big")) for n in range(first, first + count)]


def check(net):
    pair = pair_of(net, clients='export = "few"', rest=POLICY, deferral_time=1)
    pair.start()
    load = Load(["198.19.0.1", "198.19.0.2"], [f"198.19.1.{n + 1}" for n in range(60)], (V4,), 20, rate=20)
    feed = net.peer("198.19.0.9", (V4,))
    found = load.verdict() + pair.hand_over()
    load.start()
    sent, end = 0, time.monotonic() + FLOOD_S
    while time.monotonic() < end:
        feed.send(feed.announcement(routes(sent, 300)))
        sent += 300
        time.sleep(0.01)
    found += load.verdict()
    say(f"the longest pause was {load.longest_pause:.1f} s")
    return found + ["a client was held back by the flood"] * (load.longest_pause > LONGEST_PAUSE_S)


wiring.main(check)
