#!/usr/bin/env python3
"""Five nodes with 256 MiB, whose shares for routes are 70% full. They have room for one drain, and a second is refused, as "peers would be closed".
Two operators then each drain one node at the same moment, and one feed adds 25,000 routes. "The cluster log judges each departure after
all those before it" (docs/guarantees.md, P7), so one drain must be refused, or no session end.

CONTROL=1: the second operator waits for the first."""

from asking import *
from shares import SMALL, percents, rest, table


def check(lab):
    feeds, first = [Speaker(f"198.18.1.{n}", (V4,)) for n in range(1, 21)], 0
    while max(percents(lab)) < 70:
        for feed in feeds[1:]:
            feed.send(table(feed, first, 1000))
            first += 1000
        time.sleep(0.4)
    say(rest(lab))
    drain = lambda node: say(said(cli(lab, node - 3, "node", "drain", f"n{node}")))
    one = background(drain, 3)
    CONTROL and one.join()
    drain(4)
    one.join()
    say(rest(lab))
    for _ in range(25):
        feeds[0].send(table(feeds[0], first, 1000))
        first += 1000
        time.sleep(0.2)
    time.sleep(3)
    say(rest(lab))
    print(*lab.log("session ended"), sep="\n")
    ended = {it.address: it.ended for it in feeds if it.ended}
    return [f"sessions ended: {ended}"] * bool(ended)


run_lab(check, config(rest=SMALL), nodes=5, flags=("--threads", 1))
