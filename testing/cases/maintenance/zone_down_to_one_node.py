#!/usr/bin/env python3
"""Nine nodes with 256 MiB in three zones, none over 40% full, and feeds of long attributes that send nothing more.
Two nodes of one zone die in turn. The third must not get so many copies that a feed is closed.

CONTROL=1: the two are in different zones.
"""

import struct
import time

from common import attribute, config
from shares import CONTROL, SMALL, keys, percents, rest
from speakers import V4, Speaker, run_lab, say


def long_route(feed, at):
    tags = b"".join(struct.pack("!III", feed.asn, n, at) for n in range(100))
    return feed.announcement(keys(at, 1), attribute(0xC0, 32, tags))


def check(lab):
    feeds, first = [Speaker(f"198.18.1.{n}", (V4,)) for n in range(1, 49)], 0
    while max(percents(lab)) < 38:
        for feed in feeds:
            feed.send(b"".join(long_route(feed, at) for at in range(first, first + 20)))
        first += 20
        time.sleep(0.25)
    say(rest(lab))
    assert not any(it.ended for it in feeds), "a feed was closed before"
    for node in (8, 4 if CONTROL else 5):
        lab.fault("kill", node)
        time.sleep(10)
        say(f"without n{node}:", rest(lab))
    ended = [it.ended for it in feeds if it.ended]
    return [f"{len(ended)} idle feeds were closed: {set(ended)}"] * bool(ended)


run_lab(check, config(rest=SMALL), nodes=9, flags=("--threads", 1, "--zones", 3), seconds=150)
