#!/usr/bin/env python3
"""Eight nodes with 256 MiB and no zones. 16 feeds hold routes whose attributes take 1.2 KB, no node's share for routes is half full, and nobody sends anything more.
The operator sorts the `[[node]]` entries of the file, which began with n4 to n7. `diff` and `apply` say "No setting changes", so no session may end (P7, O18).
SHORT=1 has routes with 720 bytes of attributes, and fills the shares to FULL% (default 75). CONTROL=1 adds a comment, and keeps the order."""

from machines import *
from shares import CONTROL, SMALL, keys, percents, rest

IS_SHORT = bool(os.environ.get("SHORT"))
FULL, FIRST = int(os.environ.get("FULL", 75 if IS_SHORT else 45)), [4, 5, 6, 7, 0, 1, 2, 3]


def routes(feed, first, count):
    tags = lambda at: attribute(0xC0, 32, b"".join(struct.pack("!III", feed.asn, n, at) for n in range(60 if IS_SHORT else 100)))
    return b"".join(feed.announcement(keys(at, 1), tags(at)) for at in range(first, first + count))


def check(site):
    site.found(FIRST)
    feeds, first = [Speaker(f"198.18.1.{n}", (V4,)) for n in range(1, 17)], 0
    while max(percents(site.lab)) < FULL and not any(it.ended for it in feeds):
        for feed in feeds:
            feed.send(routes(feed, first, 25))
            first += 25
        time.sleep(0.15)
    say(rest(site.lab))
    time.sleep(2)
    assert not any(it.ended for it in feeds), "a feed was closed before"
    file = site.file("tidy.toml", site.text(FIRST if CONTROL else sorted(FIRST)) + "# tidied\n")
    told = site.tell(0, "config", "diff", file)[1]
    status, _ = site.tell(0, "config", "apply", file)
    time.sleep(5)
    say(rest(site.lab))
    print(*site.lab.log("session ended"), sep="\n")
    ended = {it.address: it.ended for it in feeds if it.ended}
    return [f"`diff` said {told.splitlines()[0]!r}, and these ended: {ended}"] * bool(ended and "May end" not in told)


on_site(check, config(rest=SMALL), nodes=8)
