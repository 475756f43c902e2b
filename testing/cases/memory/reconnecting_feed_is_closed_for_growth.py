#!/usr/bin/env python3
"""Three transits send the same prefixes, until route memory is 82% full. The best is reset, reconnects 3 s later, and sends the same table.

The manual says that a transit may reconnect and return to its former size while 1/16 of route memory stays free. But it gets
Cease "out of resources" for having grown, and is held down for 300 s, although route memory never nears 93%.
Cause: `Payers::name_growing` (crates/node/src/memory/payers/mod.rs) shrank a peer's allowance to what is free. The charge of
the transit with the best paths includes the Loc-RIB, which passes to the next one while it is away, and needs no room when it passes back.
WHO=2 resets a transit without best paths, which passes. FLAP=1 withdraws the table instead of the reset.
CONTROL=1 has it send the table again without the reset."""

import os
import time

from common import background, config
from shares import CONTROL, SMALL, named, percents, rest, table, withdrawals
from speakers import V4, run_lab, say, settle
from stress import Plain

LEVEL, WHO = int(os.environ.get("LEVEL", "82")), int(os.environ.get("WHO", "0"))


def check(lab):
    assert settle(lab)
    clients = [Plain(f"198.19.1.{n}", [V4], 30) for n in range(1, 4)]
    feeds, size, levels = [Plain(f"198.18.1.{n}", [V4], 30) for n in (1, 2, 3)], 0, []
    while (level := max(percents(lab))) < LEVEL:
        step = 20_000 if level < LEVEL - 10 else 4000
        for n, feed in enumerate(feeds):
            assert feed.send(table(feed, size, step, length=n // 2)) and feed.saved(), "a feed was closed while it loaded"
        size += step
        time.sleep(0.5)
    say(rest(lab))

    def watch():
        while True:
            levels.append(max(percents(lab)))
            time.sleep(0.1)

    background(watch)
    feed = feeds[WHO]
    data = table(feed, 0, size, length=WHO // 2)
    for _ in range(3):
        if os.environ.get("FLAP") and not CONTROL:
            feed.send(withdrawals(feed, 0, size))
            time.sleep(3)
        elif not CONTROL:
            feed.hang_up(True)
            time.sleep(3)
            feed = feeds[WHO] = Plain(feed.address, [V4], 30)
        feed.send(data)
        feed.saved()
        time.sleep(1)
        say(rest(lab), f"and at most {max(levels)}%")
        if closed := [(it.address, it.ended) for it in feeds + clients if it.ended]:
            print(*lab.log("held down"), sep="\n")
            return [f"{closed} after the same table came again, with route memory at most {max(levels)}% full"]
    print(*lab.log("large changes wait"), sep="\n")
    return []


run_lab(check, config(rest=SMALL + named(1, 2, 3)).replace("hold_time = 9", "hold_time = 30"), int(os.environ.get("NODES", "3")), seconds=240)
