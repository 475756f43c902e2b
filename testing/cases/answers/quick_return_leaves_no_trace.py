#!/usr/bin/env python3
"""Seven nodes. The three with all copies of some sessions crash, and those sessions are given up after 10 s. Their peers call again every 50 ms until they have a session.
`events` must give the reason for each session's end, and `show peer` a last error.

CONTROL=1 has the peers call only 13 s after the crash."""

from asking import *


def check(lab):
    whole(lab)
    copies = lambda peer: {(it := fetch(lab, 0, f"/v1/peers/{peer}"))["owner"], *it["standbys"]}
    doomed = copies("198.19.1.1")
    addresses = [it for i in range(1, 120) if copies(it := f"198.19.1.{i}") == doomed][:12]
    asked = min(it for it in range(7) if f"n{it}" not in doomed)
    first, second = [Speaker(it) for it in addresses], {}

    def call_again(old):
        wait_for(lambda: old.ended, 30)
        time.sleep(max(0, crashed + 13 - time.monotonic()) * CONTROL)
        while old.address not in second:
            try:
                second[old.address] = Speaker(old.address, patience=0.04)
            except OSError:
                time.sleep(0.01)

    time.sleep(1)
    lab.fault("crash", *map(number, doomed))
    crashed = time.monotonic()
    for it in first:
        background(call_again, it)
    assert wait_for(lambda: len(second) == len(first), 30), "the peers are not back"
    time.sleep(2)
    events = lines(lab, asked, "/v1/events")
    told = lambda peer: [it["text"] for it in events if it["peer"] == peer]
    untold = [it for it in addresses if not any("ended" in text for text in told(it))]
    if untold:
        print(untold[0], told(untold[0]), "last error:", fetch(lab, asked, f"/v1/peers/{untold[0]}")["last_error"])
    return [f"no event tells of the end of {len(untold)} of {len(first)} sessions"] * bool(untold)


run_lab(check, config(), nodes=7, seconds=70)
