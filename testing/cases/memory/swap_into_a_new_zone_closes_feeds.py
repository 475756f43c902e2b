#!/usr/bin/env python3
"""Eight nodes with 256 MiB in two zones, of which n7 is dead. Idle feeds (1.2 KB of attributes) fill no share for routes beyond 42%. The operator applies one file that
has n8, in a third zone, in the place of n7. "Adding one in a new zone" is refused "if some node would then lack the memory" (docs/deployment.md), so no session may end.
CONTROL=1 removes n7 first, and applies the same file then."""

from machines import *
from shares import CONTROL, SMALL, keys, percents, rest

BEFORE = dict(enumerate("aaaabbbb"))
AFTER = {**dict(enumerate("aaaabbb")), 8: "c"}


def routes(feed, first, count):
    tags = lambda at: attribute(0xC0, 32, b"".join(struct.pack("!III", feed.asn, n, at) for n in range(100)))
    return b"".join(feed.announcement(keys(at, 1), tags(at)) for at in range(first, first + count))


def check(site):
    text = lambda zones: site.head + "".join(node_entry(i) + f'zone = "{it}"\n' for i, it in zones.items())
    site.prepare(BEFORE, text(BEFORE))
    site.start(*BEFORE)
    assert site.settle(0)
    site.kill(7)
    time.sleep(2)
    assert site.settle(0, whole=False)
    feeds, first = [Speaker(f"198.18.1.{n}", (V4,)) for n in range(1, 37)], 0
    while max(percents(site.lab)) < 41:
        for feed in feeds:
            feed.send(routes(feed, first, 10))
            first += 10
        time.sleep(0.15)
    say(rest(site.lab))
    time.sleep(2)
    assert not any(it.ended for it in feeds), "a feed was closed before"
    if CONTROL:
        assert not site.tell(0, "node", "remove", "n7")[0] and site.settle(0)
    file = site.file("new.toml", text(AFTER))
    site.tell(0, "config", "diff", file)
    if not site.tell(0, "config", "apply", "--remove-nodes", file)[0]:
        assert site.settle(0, whole=False)
        site.install(8, text(AFTER))
        site.start(8)
        assert site.settle(8)
    time.sleep(3)
    say(rest(site.lab))
    print(*site.lab.log("session ended"), sep="\n")
    ended = {it.address: it.ended for it in feeds if it.ended}
    return [f'"No session is reset", and these ended: {ended}'] * bool(ended)


on_site(check, config(rest=SMALL), nodes=9)
