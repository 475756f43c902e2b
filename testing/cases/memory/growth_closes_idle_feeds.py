#!/usr/bin/env python3
"""Eight nodes with 256 MiB in four zones, and idle feeds (1.2 KB of attributes) that fill just over half of each share for routes. One `apply` adds
four nodes to the first zone, and they are started. It must be refused, or end no session (P7, O26). ZONES=abcd adds one to each zone, and CONTROL=1 none."""

from machines import *
from shares import CONTROL, SMALL, keys, percents, rest

BEFORE = "abcdabcd"
AFTER = BEFORE + ("" if CONTROL else os.environ.get("ZONES", "aaaa"))


def routes(feed, first, count):
    tags = lambda at: attribute(0xC0, 32, b"".join(struct.pack("!III", feed.asn, n, at) for n in range(100)))
    return b"".join(feed.announcement(keys(at, 1), tags(at)) for at in range(first, first + count))


def check(site):
    text = lambda zones: site.head + "".join(node_entry(i) + f'zone = "{it}"\n' for i, it in enumerate(zones))
    site.prepare(range(len(BEFORE)), text(BEFORE))
    site.start(*range(len(BEFORE)))
    assert site.settle(0)
    feeds, first = [Speaker(f"198.18.1.{n}", (V4,)) for n in range(1, 37)], 0
    while max(percents(site.lab)) < int(os.environ.get("FULL", 53)):
        for feed in feeds:
            feed.send(routes(feed, first, 25))
            first += 25
        time.sleep(0.3)
    say(rest(site.lab))
    time.sleep(2)
    assert not any(it.ended for it in feeds), "a feed was closed before"
    if site.tell(0, "config", "apply", site.file("new.toml", text(AFTER)))[0]:
        return []
    for i in range(len(BEFORE), len(AFTER)):
        site.install(i, text(AFTER))
        site.start(i)
    assert site.settle(0)
    time.sleep(3)
    say(rest(site.lab))
    ended = {it.address: it.ended for it in feeds if it.ended}
    return [f"the addition was accepted, and these ended: {ended}"] * bool(ended)


on_site(check, config(rest=SMALL), nodes=len(AFTER), seconds=200)
