#!/usr/bin/env python3
"""Four feeds load tables of their own, and fill 83% of the share for routes. None is closed. The first then loses its connection,
comes back, and sends exactly the table that it had; and that three times.

It must keep its sessions ("nor does a return to what it was allowed before [count], while a sixteenth stays free. That holds also if
its session had ended meanwhile"). CONTROL=1: it sends its table again without having gone. GAP=0.08: it takes 3 s to send it."""

from shares import *

SIZES = [300_000, 130_000, 60_000, 30_000]


def check(lab):
    feeds = [Speaker(f"198.18.1.{n + 1}", [V4]) for n in range(len(SIZES))]
    tables = [table(feed, n * 1_000_000, SIZES[n], length=n) for n, feed in enumerate(feeds)]
    for feed, routes in zip(feeds, tables):
        feed.send(routes)
        say(feed.address, "has loaded:", rest(lab))
    assert not any(it.ended for it in feeds), "the tables did not fit"
    fullest, parts = [0], [table(feeds[0], at, 7500) for at in range(0, SIZES[0], 7500)]

    def watch():
        while True:
            fullest[0] = max(fullest[0], *percents(lab))

    background(watch)
    for _ in range(3):
        if not CONTROL:
            feeds[0].hang_up()
            time.sleep(1)
            say("the first has gone:", rest(lab))
            feeds[0] = Speaker(feeds[0].address, [V4])
        for part in parts:
            feeds[0].send(part)
            time.sleep(float(os.environ.get("GAP", 0)))
        say("it has sent the same again:", rest(lab))
        if feeds[0].ended:
            break
    print(*lab.log("session ended.*resources"), f"no share was seen to be over {fullest[0]}% full", sep="\n")
    return [f"{it.address} lost its session: {it.ended}" for it in feeds if it.ended]


run_lab(check, config(rest=named(1, 2, 3, 4) + SMALL), seconds=120)
