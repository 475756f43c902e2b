#!/usr/bin/env python3
"""Five nodes with 256 MiB. n4 is drained before the routes come, and the other four are then about 70% full.
An unforced `node drain n3` must be refused, or end no session while one feed adds 25,000 routes, for which the four nodes have room.

CONTROL=1 drains n4 after the routes have come. HOW=term sends n3 SIGTERM instead."""

from asking import *
from shares import SMALL, rest, table


def check(lab):
    whole(lab)
    feeds = [Speaker(f"198.18.1.{n}", (V4,)) for n in range(1, 14)]
    if not CONTROL:
        say(said(cli(lab, 0, "node", "drain", "n4")))
    for first in range(0, 118_000, 2000):
        for feed in feeds[:12]:
            feed.send(table(feed, first, 2000))
        time.sleep(0.25)
    if CONTROL:
        say(rest(lab), said(cli(lab, 0, "node", "drain", "n4", "--force")))
    say(rest(lab))
    time.sleep(2)
    assert not any(it.ended for it in feeds), "a session ended before the command"
    if os.environ.get("HOW") == "term":
        os.kill(int(lab.pids()[3]), 15)
        say("n3 has exited:", wait_for(lambda: time.sleep(0.2) or 3 not in lab.pids(), 10))
    else:
        say(said(cli(lab, 0, "node", "drain", "n3")))
    say(rest(lab))
    for first in range(200_000, 225_000, 1000):
        feeds[12].send(table(feeds[12], first, 1000))
        time.sleep(0.2)
    time.sleep(4)
    say(rest(lab))
    print(*lab.log("session ended"), sep="\n")
    ended = {it.address: it.ended for it in feeds if it.ended}
    return [f"sessions ended: {ended}"] * bool(ended)


run_lab(check, config(rest=SMALL), nodes=5, flags=("--threads", 1), seconds=150)
