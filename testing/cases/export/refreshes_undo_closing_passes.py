#!/usr/bin/env python3
"""Every 5 s (GAP) a feed changes half of its 6,000 routes, and the same 200 further ones; in between it is silent. Three clients have their tables, and then read
at 200 to 300 KB/s, which is a table in 14 to 21 s. Each asks for a route refresh every 20 s (EVERY). No node fails.

Within 150 s (WAIT) each must get the end of a refresh, and some newer state of each of the 200 routes. CONTROL=1: each asks only once."""

from operating import *

GAP, EVERY, WAIT = float(ENV("GAP", 5)), float(ENV("EVERY", 20)), int(ENV("WAIT", 150))
KEYS = [(V4, bytes([24]) + (0x100000 + 53 * n).to_bytes(3, "big")) for n in range(6000)]
HOT = [(V4, bytes([24]) + (0x900000 + 5300 * n).to_bytes(3, "big")) for n in range(200)]


def check(lab):
    feed, version, padding = Speaker("198.19.0.1", [V4], hold=60), [0], attribute(0xC0, 200, bytes(600))

    def change(key):
        version[0] += 1
        return feed.announcement([key], attribute(0xC0, 32, struct.pack("!III", 65000, 0, version[0])) + padding)

    def churn(draw=random.Random(1)):
        while feed.send(b"".join(map(change, HOT + draw.sample(KEYS, len(KEYS) // 2)))):
            time.sleep(GAP)

    clients = [Speaker(f"198.19.0.{n}", [V4], hold=60, buffer=32 << 10, refresh=True) for n in (11, 12, 13)]
    feed.send(b"".join(map(change, KEYS + HOT)))
    assert wait_for(lambda: all(len(it.table) == len(KEYS + HOT) for it in clients), 30)
    for it, rate in zip(clients, (200_000, 250_000, 300_000)):
        it.rate = rate
    began, asked, first, marks = time.monotonic(), 0, version[0], {it: [] for it in clients}
    background(churn)
    while (now := time.monotonic() - began) < WAIT:
        if now >= asked * EVERY and not (CONTROL and asked):
            asked += 1
            for it in clients:
                it.refresh(V4)
        for it in clients:
            marks[it] += [f"{'BE'[body[2] - 1]}oRR at {now:.0f} s" for body in it.refreshes[len(marks[it]) :]]
        time.sleep(0.2)
    assert not any(it.ended for it in (feed, *clients)) and not lab.depositions()
    found = []
    for it in clients:
        old = sum(struct.unpack("!III", it.table[key][0][32])[2] <= first for key in HOT)
        say(f"{it.rate} B/s: {it.updates} UPDATEs, {old} routes as they were {WAIT} s ago;", ", ".join(marks[it]))
        if old or not any(body[2] == 2 for body in it.refreshes):
            found.append(f"{it.address} has had {sum(body[2] == 2 for body in it.refreshes)} ends of a refresh, and no change of {old} routes in {WAIT} s")
    return found


run_lab(check, both_versions(hold=60), seconds=WAIT + 70)
