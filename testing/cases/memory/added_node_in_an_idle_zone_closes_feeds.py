#!/usr/bin/env python3
"""Nine healthy nodes with 256 MiB in three zones, and idle feeds (1.2 KB of attributes) that fill no share for routes beyond some 40%. One `apply` replaces the three machines
of zone c with three new ones, and the first of those starts. "None of this ends a session. A command that would end one is refused" (docs/deployment.md).
HOW=dead or HOW=drained: zone c is that, and `node add --zone c` gives it a new node. CONTROL=1 calls the new nodes' zone d, which is refused."""

from machines import *
from shares import CONTROL, SMALL, keys, percents, rest

BEFORE, HOW = dict(enumerate("aaabbbccc")), os.environ.get("HOW", "swap")
ZONE = "d" if CONTROL else "c"


def routes(feed, first, count):
    tags = lambda at: attribute(0xC0, 32, b"".join(struct.pack("!III", feed.asn, n, at) for n in range(100)))
    return b"".join(feed.announcement(keys(at, 1), tags(at)) for at in range(first, first + count))


def check(site):
    text = lambda zones: site.head + "".join(node_entry(i) + f'zone = "{it}"\n' for i, it in zones.items())
    site.prepare(BEFORE, text(BEFORE))
    site.start(*BEFORE)
    assert site.settle(0)
    if HOW == "drained":
        assert not any(site.do(0, "node", "drain", f"n{i}")[0] for i in (6, 7, 8))
    feeds, first = [Speaker(f"198.18.1.{n}", (V4,)) for n in range(1, 49)], 0
    while max(percents(site.lab)) < int(os.environ.get("FULL", 39 if HOW == "drained" else 35)):
        for feed in feeds:
            feed.send(routes(feed, first, 20))
        first += 20
        time.sleep(0.2)
    say(rest(site.lab))
    if HOW == "dead":
        site.kill(6, 7, 8)
    time.sleep(5)
    assert site.settle(0, whole=False)
    say(rest(site.lab))
    assert not any(it.ended for it in feeds), "a feed was closed before"
    after, command = {**BEFORE, 9: ZONE}, ("node", "add", "n9", "192.0.2.19:7179", "--zone", ZONE)
    if HOW == "swap":
        after = {**dict(enumerate("aaabbb")), 9: ZONE, 10: ZONE, 11: ZONE}
        command = ("config", "apply", "--remove-nodes", site.file("new.toml", text(after)))
    if not site.tell(0, *command)[0]:
        time.sleep(3)
        assert site.settle(0, whole=False)
        say(rest(site.lab))
        assert not any(it.ended for it in feeds), "a feed was closed before the start"
        site.install(9, text(after))
        site.start(9)
        assert site.settle(9, whole=False)
    time.sleep(6)
    say(rest(site.lab))
    print(*site.lab.log("session ended")[:3], sep="\n")
    ended = {it.address: it.ended for it in feeds if it.ended}
    return [f"the addition was accepted, and these ended: {ended}"] * bool(ended)


on_site(check, config(rest=SMALL), nodes=10)
