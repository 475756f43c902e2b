#!/usr/bin/env python3
"""Six peers with a `max_prefixes` of 1,000 each send 900 new prefixes, BoRR and EoRR, and rest for 10 ms (GAP, in seconds), for 8 s.
None ever has more than 900 routes, or sends more than one table at once. They may be slowed, but none may be closed.

One node is paused three times for 0.25 s. CONTROL=1: they withdraw each 900 instead."""

import signal

from shares import *

ENV, MARKERS = os.environ.get, message(5, b"\0\1\1\1") + message(5, b"\0\1\2\1")


def check(lab):
    assert settle(lab)
    peers, end = [Speaker(f"198.18.1.{n}", [V4], refresh=True) for n in range(1, 7)], time.monotonic() + 8

    def send(peer, first):
        tables = [keys(first + at, 900) for at in range(0, 90_000, 900)]
        for it in 20 * [peer.announcement(it) + (peer.withdrawal(it) if CONTROL else MARKERS) for it in tables]:
            if time.monotonic() > end or not peer.send(it):
                return
            time.sleep(float(ENV("GAP", 0.01)))

    for n, it in enumerate(peers):
        background(send, it, n * 100_000)
    pid = int(lab.pids()[1])
    for _ in range(3):
        time.sleep(1.5)
        os.kill(pid, signal.SIGSTOP)
        time.sleep(0.25)
        os.kill(pid, signal.SIGCONT)
    time.sleep(4)
    print(*lab.log("too much for")[:1])
    lost = [it.ended for it in peers if it.ended]
    return [f"{len(lost)} of 6 sessions ended: {set(lost)}"] * bool(lost)


run_lab(check, config(outside="max_prefixes = 1000"), seconds=60)
