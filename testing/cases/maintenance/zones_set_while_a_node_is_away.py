#!/usr/bin/env python3
"""Nine nodes with 256 MiB, none over 40% full, and feeds that send nothing more. n8 is drained, the operator gives the nodes the zones
a, a, a, a, b, b, b, b and c, and undrains n8. `apply` says "No session is reset", and nothing is refused, so none may end (P7).

HOW=dead: n8 is down meanwhile. CONTROL=1: n8 is put into zone a."""


from asking import *
from shares import SMALL, keys, percents, rest


def long_routes(feed, first, count):
    tags = lambda at: attribute(0xC0, 32, b"".join(struct.pack("!III", feed.asn, n, at) for n in range(100)))
    return b"".join(feed.announcement(keys(at, 1), tags(at)) for at in range(first, first + count))


def with_zones(text):
    for node, zone in enumerate("aaaabbbba" if CONTROL else "aaaabbbbc"):
        text = text.replace(f'name = "n{node}"', f'name = "n{node}"\nzone = "{zone}"')
    return text


def check(lab):
    feeds, first = [Speaker(f"198.18.1.{n}", (V4,)) for n in range(1, 25)], 0
    while max(percents(lab)) < int(os.environ.get("FULL", 38)):
        for feed in feeds:
            feed.send(long_routes(feed, first, 20))
            first += 20
        time.sleep(0.25)
    say(rest(lab))
    time.sleep(2)
    assert not any(it.ended for it in feeds), "a feed was closed before"
    how = os.environ.get("HOW", "drain")
    lab.fault("kill" if how == "dead" else "drain", 8)
    time.sleep(4)
    say("without n8:", rest(lab))
    assert not any(it.ended for it in feeds), "a feed was closed before"
    file = edited(lab, with_zones)
    told = [said(cli(lab, 0, "config", it, file)) for it in ("check", "diff", "apply")]
    print(told[2])
    time.sleep(3)
    say("with the zones:", rest(lab))
    assert not any(it.ended for it in feeds), "closed before n8 was back"
    lab.fault("restart", 8) if how == "dead" else print(said(cli(lab, 0, "node", "undrain", "n8")))
    time.sleep(10)
    say(rest(lab))
    print(*lab.log("session ended"), sep="\n")
    ended = {it.address: it.ended for it in feeds if it.ended}
    return [f'"No session is reset", and these ended: {ended}'] * bool(ended and "No session is reset" in told[2])


run_lab(check, config(rest=SMALL), nodes=9, flags=("--threads", 1))
