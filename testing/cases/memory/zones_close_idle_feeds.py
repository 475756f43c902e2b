#!/usr/bin/env python3
"""Five nodes with 256 MiB. 24 feeds hold routes whose attributes take 1.2 KB, no node's share for routes is half full, and nobody sends anything more.
The operator gives the nodes their zones: two, two and one. `diff` and `apply` say "No session is reset", so none may end (P7, O18).

CONTROL=1 gives each node a zone of its own."""

from asking import *
from shares import SMALL, keys, percents, rest


def long_routes(feed, first, count):
    tags = lambda at: attribute(0xC0, 32, b"".join(struct.pack("!III", feed.asn, n, at) for n in range(100)))
    return b"".join(feed.announcement(keys(at, 1), tags(at)) for at in range(first, first + count))


def with_zones(text):
    for node, zone in enumerate("abcde" if CONTROL else "aabbc"):
        text = text.replace(f'name = "n{node}"', f'name = "n{node}"\nzone = "{zone}"')
    return text


def check(lab):
    feeds, first = [Speaker(f"198.18.1.{n}", (V4,)) for n in range(1, 25)], 0
    while max(percents(lab)) < 44:
        for feed in feeds:
            feed.send(long_routes(feed, first, 20))
            first += 20
        time.sleep(0.25)
    say(rest(lab))
    time.sleep(2)
    assert not any(it.ended for it in feeds), "a feed was closed before"
    file = edited(lab, with_zones)
    told = [said(cli(lab, 0, "config", it, file)) for it in ("check", "diff", "apply")]
    print(told[0], told[2], sep="\n")
    time.sleep(5)
    say(rest(lab))
    print(*lab.log("session ended"), sep="\n")
    ended = {it.address: it.ended for it in feeds if it.ended}
    return [f'"No session is reset", and these ended: {ended}'] * bool(ended and "No session is reset" in told[2])


run_lab(check, config(rest=SMALL), nodes=5, flags=("--threads", 1))
