#!/usr/bin/env python3
"""Four addresses of one range leak a table in turn, within 30 s, and each is closed for memory. Then a fifth connects.

The manual says that a range admits no new address for 30 s after four were closed for memory. It admits the fifth at once.
Cause: `ClosedRanges::note_eviction` (crates/node/src/memory/ranges.rs) counts only the peers that this node has named,
and whichever node runs short first names a peer. So four closings close the range only if one node has named all four.
CONTROL=1 runs a cluster of one node."""

import re
import time

from common import config
from shares import CONTROL, SMALL, named, rest, table
from speakers import V4, run_lab, say, settle
from stress import Plain


def leak(lab, first):
    ends = []
    for n in range(4):
        leaker = Plain(f"198.18.1.{first + n}", [V4], 30)
        for at in range(1_000_000, 2_000_000, 2000):
            if not leaker.send(table(leaker, at + n * 1_000_000, 2000)):
                break
        time.sleep(0.5)
        assert leaker.notification and leaker.notification[:2] == b"\6\x08", leaker.ended
        ends.append(leaker.ended_at)
    assert ends[-1] - ends[0] < 28, "the four were not closed within 30 s"
    namers = [re.search(r"when (n\d) was short", it)[1] for it in lab.log("held down for.*was short")]
    say(f"four were closed within {ends[-1] - ends[0]:.0f} s, by {namers[-4:]}")
    try:
        Plain("198.18.1.200", [V4], 30, patience=2)
    except OSError:
        return []
    return [f"the range admits a new address {time.monotonic() - ends[-1]:.1f} s after its fourth peer was closed for memory"]


def check(lab):
    assert settle(lab)
    feed = Plain("198.18.1.1", [V4], 30)
    feed.send(table(feed, 0, 150_000))
    say(rest(lab))
    # One node may name all four by chance.
    for first in 101, 111, 121:
        if (found := leak(lab, first)) or CONTROL:
            return found
        time.sleep(32)
    return []


run_lab(check, config(rest=SMALL + named(1)).replace("hold_time = 9", "hold_time = 30"), 1 if CONTROL else 3)
