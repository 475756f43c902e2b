#!/usr/bin/env python3
"""Nodes have the least budget. Three clients have had End-of-RIB, and read a little more slowly than their 60,000 routes churn, of which 50 a second flap. Once
they have fallen behind, they slow down to 130 KB/s. For 80 s another peer keeps replacing 900 host routes with new ones. Then all input goes quiet. No node fails.

No client may be closed for the prefixes that came and went (P6, Memory), and each must end up right. CONTROL=1: the clients read at full speed again
just before the input goes quiet, so the lull does not find them behind. FLAPS=0: no withdrawn prefix comes back."""

from operating import *

TABLE, CHANGES_PER_S, CRAWL, FLAPS = int(ENV("TABLE", 60_000)), 6000, int(ENV("CRAWL", 130_000)), ENV("FLAPS") != "0"
BLOCK, BLOCKS_PER_S, LIVE, SECONDS = 300, int(ENV("BLOCKS", 40)), 3, int(ENV("SECS", 80))


def block(n):
    return [(V4, b"\x20" + struct.pack("!I", (64 << 24) + (n * BLOCK + it) * 4099 % (1 << 30))) for it in range(BLOCK)]


def check(lab):
    keys = [(V4, b"\x18" + (0x100000 + n * 7919 % TABLE * 32).to_bytes(3, "big")) for n in range(TABLE)]
    feed, hosts, padding = Speaker("198.18.1.1", [V4], hold=60), Speaker("198.18.1.2", [V4], hold=60), attribute(0xC0, 200, bytes(150))
    change = lambda numbers: feed.send(b"".join(feed.announcement([keys[n % TABLE]], attribute(0x80, 4, struct.pack("!I", n)) + padding) for n in numbers))
    busy = True

    def churn():
        began, done = time.monotonic(), TABLE
        while busy:
            due = TABLE + int((time.monotonic() - began) * CHANGES_PER_S)
            change(range(done, due))
            feed.send(feed.withdrawal([keys[(due + 1000) % TABLE]]) * FLAPS)
            done = due
            time.sleep(0.02)
        change(range(done, done + 1001))

    change(range(TABLE))
    time.sleep(1)
    clients = [Speaker(f"198.19.0.{n}", [V4], hold=60, buffer=64 << 10) for n in (1, 2, 3)]
    assert wait_for(lambda: all(it.ends_of_rib for it in clients), 40)
    for it in clients:
        it.rate = 900_000
    churner = background(churn)
    time.sleep(10)
    for it in clients:
        it.rate = CRAWL
    say("all clients are behind, and crawl")
    began, n = time.monotonic(), 0
    while time.monotonic() < began + SECONDS + 8 * CONTROL:
        n += 1
        if not hosts.send(hosts.announcement(block(n)) + hosts.withdrawal(block(n - LIVE))):
            break
        for it in clients * (CONTROL and time.monotonic() > began + SECONDS):
            it.rate = 0
        time.sleep(max(0, began + n / BLOCKS_PER_S - time.monotonic()))
    busy = False
    churner.join()
    say(f"quiet: {(n - LIVE) * BLOCK} prefixes have come and gone; the clients hold {[len(it.table) for it in clients]} routes; ended: {[it.ended for it in clients]}")
    time.sleep(6)
    for it in clients:
        it.rate = 0
    due = {*keys, *(key for it in range(n - LIVE + 1, n + 1) for key in block(it))}
    is_wrong = lambda it: not (it.ended or hosts.ended) and set(it.table) != due
    wait_for(lambda: time.sleep(0.2) or not any(map(is_wrong, clients)), 30)
    time.sleep(2)
    print(*lab.log("forgotten")[:1], *lab.log("resources")[:3], sep="\n")
    closed = [f"{it.address} was closed at {it.ended_at - T0:.1f} s: {it.ended}" for it in (feed, hosts, *clients) if it.ended]
    return closed + [f"{it.address} has a wrong table" for it in clients if is_wrong(it)]


run_lab(check, both_versions(rest="[memory]\nbudget_mib = 256\n", hold=60), seconds=180 + SECONDS)
