#!/usr/bin/env python3
"""A peer with a `max_prefixes` of 1,000 sends BoRR, EoRR and 900 new prefixes, again and again, for 10 s.

It may keep its session, but no node may hold more than ten times its limit of its routes. CONTROL=1: it withdraws each 900 instead."""

from shares import *

MOST, SPAN = 1000, int(os.environ.get("SPAN", 1_800_000))


def check(lab):
    assert settle(lab)
    peer, markers = Speaker("198.18.1.1", [V4], refresh=True), message(5, b"\0\1\1\1") + message(5, b"\0\1\2\1")
    each = lambda it: peer.announcement(it) + (peer.withdrawal(it) if CONTROL else markers)
    flood = b"".join(each(keys(at, 900)) for at in range(0, SPAN, 900))
    end, routes, mib = time.monotonic() + 10, 0, 0

    def send():
        while time.monotonic() < end and peer.send(flood):
            pass

    background(send)
    while time.monotonic() < end and not peer.ended:
        for it in stats(lab):
            routes, mib = max(routes, it["received_routes"]), max(mib, it["memory"]["adj_ribs_in_bytes"] >> 20)
    say(f"a node held {routes} of its routes, in {mib} MiB; its session: {peer.ended or 'established'}")
    return [f"a node held {routes} routes of a peer whose limit is {MOST}"] * (routes > 10 * MOST)


run_lab(check, config(outside=f"max_prefixes = {MOST}"), seconds=90)
