#!/usr/bin/env python3
"""Three nodes with 256 MiB and no zones, whose shares for routes are FULL% full (default 70) with idle feeds. One machine dies for good. The operator adds
a new one, which will hold what the dead one did, and relieve the others. That must be allowed, and end no session.
NO_DEATH=1 adds a fourth to the three instead (try FULL=80). CONTROL=1 fills them to 45%."""

from shares import *

STEP, FULL = 2_500, 45 if CONTROL else int(os.environ.get("FULL", 70))


def check(lab):
    assert not lab.on(0, STRATUS, "node", "remove", "n3").returncode
    lab.fault("kill", 3)
    assert settle(lab)
    feeds, at = [], 0
    for level in (45, 60, 70, 76, 80):
        feeds.append(Speaker(f"198.18.1.{len(feeds) + 1}", [V4]))
        while max(percents(lab)) < min(level, FULL) and not feeds[-1].ended:
            feeds[-1].send(table(feeds[-1], at, STEP))
            at += STEP
            time.sleep(0.03)
    say("loaded:", rest(lab))
    if not os.environ.get("NO_DEATH"):
        lab.fault("kill", 2)
    time.sleep(5)
    say("before the addition:", rest(lab))
    assert not any(it.ended for it in feeds), "a feed was closed before"
    done = lab.on(0, STRATUS, "node", "add", "n3", "192.0.2.13:7179")
    if done.returncode:
        return [f"the addition is refused: {done.stderr.strip()}"]
    lab.fault("wipe-restart", 3)
    time.sleep(12)
    say("with n3:", rest(lab))
    return [f"{it.address} ended: {it.ended}" for it in feeds if it.ended]


run_lab(check, config(rest=named(*range(1, 6)) + SMALL), nodes=4, flags=("--threads", 1), seconds=120)
