#!/usr/bin/env python3
"""Four nodes with 256 MiB. Twelve feeds hold routes whose attributes take 1.2 KB, and no node's share for routes is half full. Nobody sends anything more.
`node drain n3` is not forced. "No `stratus` command and no SIGTERM ends a session that it did not name beforehand" (docs/guarantees.md, P7),
so it must be refused, or end no session.

CONTROL=1 raises the budget first."""

from asking import *
from shares import SMALL, keys, percents, rest


def long_routes(feed, first, count):
    tags = lambda at: attribute(0xC0, 32, b"".join(struct.pack("!III", feed.asn, n, at) for n in range(100)))
    return b"".join(feed.announcement(keys(at, 1), tags(at)) for at in range(first, first + count))


def check(lab):
    feeds, first = [Speaker(f"198.18.1.{n}", (V4,)) for n in range(1, 13)], 0
    while max(percents(lab)) < 47:
        for feed in feeds:
            feed.send(long_routes(feed, first, 40))
            first += 40
        time.sleep(0.4)
    say(rest(lab))
    if CONTROL:
        assert not cli(lab, 0, "config", "apply", edited(lab, lambda it: it.replace("budget_mib = 256", "budget_mib = 512"))).returncode
    time.sleep(3)
    assert not any(it.ended for it in feeds), "a feed was closed before"
    say(said(cli(lab, 0, "node", "drain", "n3")))
    time.sleep(5)
    say(rest(lab))
    print(*lab.log("session ended"), sep="\n")
    ended = {it.address: it.ended for it in feeds if it.ended}
    return [f"an unforced drain ended sessions: {ended}"] * bool(ended)


run_lab(check, config(rest=SMALL), nodes=4, flags=("--threads", 1))
