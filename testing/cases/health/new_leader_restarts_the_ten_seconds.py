#!/usr/bin/env python3
"""Each change of leader begins the 10 s anew after which lost sessions are given up, and all withdrawals wait meanwhile.

Nine nodes. The three that have all copies of one feed crash. A healthy feed then withdraws its routes. Every 7 s the leader pauses for
0.4 s, which always leaves a majority. The client must lose the routes of both feeds after about 10 s. CONTROL=1 pauses a follower."""

from asking import *

RACK = (0, 1, 2)


def check(lab):
    whole(lab)
    hosts = {}
    for host in range(1, 40):
        probe = Speaker(address := f"198.19.1.{host}")
        shown = lab.ask("show", "peer", address)
        hosts.setdefault(tuple(sorted(map(number, [shown["owner"], *shown["standbys"]]))), []).append(address)
        probe.hang_up()
    time.sleep(3)
    lost, feed, client = (Speaker(hosts[it][0], [V4]) for it in [RACK, (4, 5, 6), (5, 6, 7)])
    theirs, ours = ([route(V4, f"{first}.{n}.0.0/16") for n in range(200)] for first in (16, 17))
    lost.send(lost.announcement(theirs))
    feed.send(feed.announcement(ours))
    assert until(lambda: len(client.table) == 400, 5)
    lab.fault("crash", *RACK)
    began = time.monotonic()
    time.sleep(1)
    feed.send(feed.withdrawal(ours))
    for _ in range(5):
        if until(lambda: not client.table, 6.6):
            break
        leader = number(fetch(lab, 5, "/v1/cluster")["leader"])
        node = next(it for it in (8, 7) if it != leader) if CONTROL else leader
        lab.fault("pause", node)
        time.sleep(0.4)
        lab.fault("resume", node)
        say(f"n{node} has paused; the client holds {len(client.table)} routes")
    held, waited = len(client.table), time.monotonic() - began
    print(*lab.log("giving up|leading"), f"{held} routes after {waited:.0f} s; the lost feed: {lost.ended}", sep="\n")
    assert not feed.ended and not client.ended
    return [f"{waited:.0f} s after the crash the client holds {held} routes that are withdrawn or dead"] * (waited > 14)


run_lab(check, config(), nodes=9, flags=["--threads", 1], seconds=110)
