#!/usr/bin/env python3
"""Four nodes with 256 MiB. Besides IPv4 routes, twelve feeds send the same 45,000 /48s of one IPv6 /32, which are all in one shard, so one node's share for routes is much fuller than the others'.
An unforced drain of another node must be refused, or end no session while one feed adds 25,000 routes, for which the four nodes have room.

CONTROL=1 leaves the drain out. HOW=term sends SIGTERM instead. HOW=kill kills that node, if the cluster says that it can take a failure."""

from asking import *
from shares import SMALL, percents, rest, table

FULL, HOW = int(os.environ.get("FULL", 79)), os.environ.get("HOW")


def sites(feed, first, count):
    """/48s of 2a00:1::/32, five to an UPDATE."""
    keys = lambda at: [(V6, b"\x30\x2a\0\0\1" + it.to_bytes(2, "big")) for it in range(at, at + 5)]
    tag = lambda at: attribute(0xC0, 32, struct.pack("!III", feed.asn, 0, at))
    return b"".join(feed.announcement(keys(at), tag(at)) for at in range(first, first + count, 5))


def check(lab):
    whole(lab)
    feeds, first = [Speaker(f"198.18.1.{n}") for n in range(1, 14)], 0
    while first < 45_000:
        for feed in feeds[1:]:
            feed.send(sites(feed, first, 1000))
        first += 1000
        time.sleep(0.15)
    first = 50_000
    while max(percents(lab)) < FULL:
        for feed in feeds[1:]:
            feed.send(table(feed, first, 1000))
            first += 1000
        time.sleep(0.4)
    say(rest(lab))
    time.sleep(2)
    print(said(cli(lab, 0, "show", "cluster")))
    assert not any(it.ended for it in feeds), "a session ended before the command"
    shares = percents(lab)
    for node in sorted(range(4), key=lambda it: -shares[it])[1:2]:
        if HOW == "term":
            os.kill(int(lab.pids()[node]), 15)
            say(f"n{node} has exited:", wait_for(lambda: time.sleep(0.2) or node not in lab.pids(), 15))
        elif HOW == "kill":
            fetch(lab, 0, "/v1/cluster")["failures_tolerated"] and lab.fault("kill", node)
            time.sleep(3)
        elif not CONTROL:
            say(said(cli(lab, 0, "node", "drain", f"n{node}")))
    say(rest(lab))
    for at in range(10_000, 35_000, 1000):
        feeds[0].send(table(feeds[0], at, 1000))
        time.sleep(0.2)
    time.sleep(4)
    say(rest(lab))
    print(*lab.log("session ended"), sep="\n")
    ended = {it.address: it.ended for it in feeds if it.ended}
    return [f"sessions ended: {ended}"] * bool(ended)


run_lab(check, config(rest=SMALL), nodes=4, flags=("--threads", 1), seconds=200)
