#!/usr/bin/env python3
"""Four feeds change 600,000 routes with NO_ADVERTISE as fast as they are taken. Four prompt clients connect, a second apart. No node fails.

Each must get its End-of-RIB within 25 s. CONTROL=1: the feeds rest for 3 s after every seven turns. DELAY puts so many ms between the nodes."""

from operating import *

KEYS, HIDE = many(600_000), attribute(0xC0, 8, struct.pack("!I", 0xFFFFFF02))


def flood(feed, keys):
    med = lambda turn: attribute(0x80, 4, struct.pack("!I", turn))
    data = b"".join(feed.announcement(keys[n : n + 800], med(turn) + HIDE) for turn in range(7) for n in range(0, len(keys), 800))
    while feed.send(data):
        time.sleep(3 * CONTROL)


def check(lab):
    if ENV("DELAY"):
        lab.fault("delay", ENV("DELAY"), "all", "port=nodes")
    feeds, clients = [Speaker(f"198.19.0.{1 + n}", [V4], hold=60) for n in range(4)], []
    for n, it in enumerate(feeds):
        background(flood, it, KEYS[n::4])
    time.sleep(2)
    for n in range(4):
        time.sleep(1)
        clients.append(Speaker(f"198.19.1.{1 + n}", [V4], hold=60))
    began = time.monotonic()
    wait_for(lambda: time.sleep(0.1) or all(it.ends_of_rib for it in clients), 25)
    assert not any(it.ended for it in feeds + clients)
    lacking = sum(not it.ends_of_rib for it in clients)
    say(f"{lacking} of 4 clients have no End-of-RIB after {time.monotonic() - began:.0f} s")
    return [f"{lacking} clients got no End-of-RIB"] * bool(lacking)


run_lab(check, config(rest="[memory]\nbudget_mib = 1024\n").replace(f"hold_time = {HOLD_S}", "hold_time = 60"), seconds=80)
