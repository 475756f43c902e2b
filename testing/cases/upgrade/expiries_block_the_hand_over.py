#!/usr/bin/env python3
"""Timed routes that expire by themselves refuse every hand-over, although nobody changes anything.

Sixty blackholes are added to expire a second apart, and all commands have ended before the upgrade begins. The table has 300,000 routes.
`upgrade run` is tried again and again while they expire. One try must succeed.

GAP sets the seconds between expiries, and ROUTES the table. CONTROL=1: they expire in an hour.
"""

from leads_lib import *

GAP, ROUTES = int(ENV("GAP", 1)), int(ENV("ROUTES", 300_000))


def check(net):
    head = site(net)
    old, new = three(net, head), three(net, head, "b", port=7279, shadow=True)
    source, client = connect(net, "198.19.0.1", hold=90), connect(net, "198.19.1.1", hold=90)
    client._take = lambda body: None
    keys = [(V4, b"\x18" + (0x100000 + 7 * n).to_bytes(3, "big")) for n in range(ROUTES)]
    source.send(b"".join(source.announcement(keys[n : n + 5], attribute(0xC0, 8, struct.pack("!I", n))) for n in range(0, ROUTES, 5)))
    assert wait_for(source.acknowledged, 60)
    first = time.monotonic() + 10
    for n in range(60 // GAP):
        old.must(0, "route", "add", f"203.0.113.{n}/32", "--next-hop", "192.0.2.1", "--for", f"{max(1, round(first + GAP * n - time.monotonic())) + 3600 * CONTROL}s")
    time.sleep(max(0, first - time.monotonic()))
    tries = 0
    while time.monotonic() < first + 45:
        began, tries = time.monotonic(), tries + 1
        status, text = upgrade(old, new, show=False)
        say(f"status {status} after {time.monotonic() - began:.1f} s:", text.splitlines()[-1][:200])
        if not status:
            return []
    assert "meanwhile" in text and not source.ended
    return [f"all {tries} tries in 45 s were refused"]


main(check, 150)
