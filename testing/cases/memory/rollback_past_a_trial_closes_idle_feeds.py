#!/usr/bin/env python3
"""As the case of bug 1452, but an unrelated change awaits confirmation, and the rollback names the older version that has the zones.
It is not checked for memory, says "No session is reset", and idle feeds are closed.

Promises: G29 (P7), C3, and docs/operating.md: "A rollback to other zones needs the memory that `config apply` would, unless it has `--force`".
Cause: `terms` (control/src/revisions.rs) exempts every rollback while a change is on trial, not only the one that undoes just that change.
CONTROL=1: that change is not on trial."""

from asking import *
from shares import SMALL, keys, percents, rest


def long_routes(feed, first, count):
    tags = lambda at: attribute(0xC0, 32, b"".join(struct.pack("!III", feed.asn, n, at) for n in range(100)))
    return b"".join(feed.announcement(keys(at, 1), tags(at)) for at in range(first, first + count))


def with_zones(text):
    for node, zone in enumerate("aabbc"):
        text = text.replace(f'name = "n{node}"', f'name = "n{node}"\nzone = "{zone}"')
    return text


def check(lab):
    def apply(edit, *words):
        done = cli(lab, 0, "config", "apply", "--force", edited(lab, edit), *words)
        assert not done.returncode, said(done)
        whole(lab)

    apply(with_zones)
    apply(str)
    feeds, first = [Speaker(f"198.18.1.{n}", (V4,)) for n in range(1, 25)], 0
    while max(percents(lab)) < 44:
        for feed in feeds:
            feed.send(long_routes(feed, first, 20))
            first += 20
        time.sleep(0.25)
    say(rest(lab))
    apply(lambda text: text + '\n[policy.spare]\ndefault = "accept"\n', *["--confirm-within", "5m"] * (not CONTROL))
    assert not any(it.ended for it in feeds), "a feed was closed before"
    told = "\n".join(said(cli(lab, 0, "config", "rollback", 2, *it)) for it in (["--dry-run"], []))
    print(told)
    time.sleep(5)
    say(rest(lab))
    ended = {it.address: it.ended for it in feeds if it.ended}
    return [f'"No session is reset", and these ended: {ended}'] * bool(ended and "May end" not in told)


run_lab(check, config(rest=SMALL), nodes=5, flags=("--threads", 1))
