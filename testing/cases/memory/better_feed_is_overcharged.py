#!/usr/bin/env python3
"""Three feeds load the same 520,000 prefixes, one after the other, and each after the first takes about 12% of the share for routes.
Each has shorter AS paths than the one before, so its paths become the best. One may be closed only "when it has added more than is left",
or beyond seven eighths. CONTROL=1 gives each longer paths instead, as `backup_feed_is_overcharged` does."""

from shares import *

SIZE, STEP = 520_000, 10_000


def check(lab):
    for n in range(3):
        feed, before = Speaker(f"198.18.1.{n + 1}", [V4]), max(percents(lab))
        most = before
        for at in range(0, SIZE, STEP):
            feed.send(table(feed, at, STEP, together=500, length=n if CONTROL else 2 - n))
            time.sleep(0.05)
            most = max(most, *percents(lab))
            if feed.ended:
                print(*lab.log("held down"), sep="\n")
                return [f"a feed that had added {most - before}% was closed with {100 - most}% left"]
            if most >= 87:
                break
        say(feed.address, "has loaded:", rest(lab))
    return []


run_lab(check, config(rest=named(*range(1, 4)) + SMALL))
