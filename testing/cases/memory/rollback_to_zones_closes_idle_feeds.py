#!/usr/bin/env python3
"""A rollback brings back zones for which a node has no memory. It says "No session is reset", and idle feeds are closed and held down.

Five nodes with 256 MiB start in zones of two, two and one, and the operator takes the zones away. 24 feeds then fill 44% of the route
memory, and rest. `config apply` of the first file is refused for memory. `config rollback --dry-run` and `config rollback` lead to the same
configuration with no warning, and the lone zone's node is given a copy of every session.

Promises: G29 (P7) and C3. It is the admitted rest of bug 385.
Cause: `replace` (stratus/src/api/configuration/mod.rs) calls `check_arrivals` only for `Terms::Usual`, and no dry run names the risk.
CONTROL=1: each node had a zone of its own."""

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
    for edit in with_zones, str:
        done = cli(lab, 0, "config", "apply", "--force", edited(lab, edit))
        assert not done.returncode, said(done)
        whole(lab)
    feeds, first = [Speaker(f"198.18.1.{n}", (V4,)) for n in range(1, 25)], 0
    while max(percents(lab)) < 44:
        for feed in feeds:
            feed.send(long_routes(feed, first, 20))
            first += 20
        time.sleep(0.25)
    say(rest(lab))
    time.sleep(2)
    assert not any(it.ended for it in feeds), "a feed was closed before"
    if not CONTROL:
        print(said(cli(lab, 0, "config", "apply", edited(lab, with_zones))))
    told = "\n".join(said(cli(lab, 0, "config", "rollback", *it)) for it in (["--dry-run"], []))
    print(told)
    time.sleep(5)
    say(rest(lab))
    ended = {it.address: it.ended for it in feeds if it.ended}
    return [f'"No session is reset", and these ended: {ended}'] * bool(ended and "May end" not in told)


run_lab(check, config(rest=SMALL), nodes=5, flags=("--threads", 1))
