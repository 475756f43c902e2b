#!/usr/bin/env python3
"""Four nodes with 256 MiB, whose shares for routes are 79% full. `node drain n3` is refused, as "peers would be closed".
n3 then gets SIGTERM, as in any restart or upgrade, and one feed adds 25,000 routes, for which the four nodes have room. "No `stratus` command and no SIGTERM
ends a session that it did not name beforehand" (docs/guarantees.md, P7), so n3 must serve on, or no session end.

CONTROL=1 sends no SIGTERM."""

from asking import *
from shares import SMALL, percents, rest, table


def check(lab):
    feeds, first = [Speaker(f"198.18.1.{n}", (V4,)) for n in range(1, 13)], 10_000
    while max(percents(lab)) < 79:
        for feed in feeds[1:]:
            feed.send(table(feed, first, 1000))
            first += 1000
        time.sleep(0.4)
    say(rest(lab))
    time.sleep(3)
    drain = cli(lab, 0, "node", "drain", "n3")
    say(said(drain))
    assert drain.returncode and not any(it.ended for it in feeds), "the nodes are not as full as they should be"
    if not CONTROL:
        os.kill(int(lab.pids()[3]), 15)
        say("n3 has exited:", wait_for(lambda: time.sleep(0.2) or 3 not in lab.pids(), 20))
    for _ in range(25):
        feeds[0].send(table(feeds[0], first, 1000))
        first += 1000
        time.sleep(0.2)
    time.sleep(5)
    say(rest(lab))
    print(*lab.log("session ended"), sep="\n")
    ended = {it.address: it.ended for it in feeds if it.ended}
    return [f"sessions ended: {ended}"] * bool(ended)


run_lab(check, config(rest=SMALL), nodes=4, flags=("--threads", 1))
