#!/usr/bin/env python3
"""A transit fills a quarter of route memory. Another peer leaks IPv4 routes, and is closed for memory. Half a minute after its routes
and their tombstones are gone, a second transit sends an IPv6 table that would take it to 62%.

P6 promises that nothing a peer sends costs another its session, if the budget holds the legitimate routes. But a fifth of route memory
stays taken after the leak, and the second transit is closed for growth and held down for 300 s.
Cause: the shards' hash tables shrink only when under an eighth full (`KeyMap::trim`, crates/rib/src/key_map.rs), and count at their
allocated size. The Loc-RIB keeps spare room too. Another family cannot use that room.
CONTROL=1 leaves out the leak."""

import os
import struct
import time

from common import attribute, config
from shares import CONTROL, SMALL, named, percents, rest, table
from speakers import V4, V6, run_lab, say, settle
from stress import Plain

SIZE = int(os.environ.get("SIZE", "220000"))


def check(lab):
    assert settle(lab)
    first = Plain("198.18.1.1", [V4], 30)
    first.send(table(first, 0, 150_000))
    say("before:", rest(lab))
    if not CONTROL:
        leaker = Plain("198.18.1.101", [V4], 30)
        for at in range(1_000_000, 2_000_000, 2000):
            if not leaker.send(table(leaker, at, 2000)):
                break
        assert leaker.ended
        time.sleep(int(os.environ.get("WAIT", "35")))
    say("after:", rest(lab))
    level, second = max(percents(lab)), Plain("198.18.1.2", [V6], 30)
    for at in range(0, SIZE, 5):
        keys = [(V6, b"\x30\x2a" + (n // 16).to_bytes(3, "big") + (n % 16).to_bytes(2, "big")) for n in range(at, at + 5)]
        second.send(second.announcement(keys, attribute(0xC0, 32, struct.pack("!III", 1, 1, at))))
    second.saved()
    time.sleep(1)
    say("with the second transit:", rest(lab))
    print(*lab.log("held down"), sep="\n")
    return [f"{it.address} ended with {it.ended}; route memory was {level}% full before it came" for it in (first, second) if it.ended]


run_lab(check, config(rest=SMALL + named(1, 2)).replace("hold_time = 9", "hold_time = 30"), seconds=150)
