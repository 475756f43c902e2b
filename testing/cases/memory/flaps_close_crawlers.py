#!/usr/bin/env python3
"""Nodes have the least budget. Six clients have had End-of-RIB, and read a little more slowly than their 30,000 routes churn. Then they slow down
to 50 KB/s, one after the other. For 90 s another peer keeps replacing 9,000 host routes with new ones. No node fails.

This is crawler_closes_a_feed, but 50 of the 30,000 routes a second are also withdrawn, and come back 0.2 s later.
Neither that peer nor a client may be closed for the prefixes that came and went (P6, Memory). CONTROL=1: no route is withdrawn and comes back."""

from operating import *

TABLE, CHANGES_PER_S, CRAWL = int(ENV("TABLE", 30_000)), 5000, int(ENV("CRAWL", 50_000))
BLOCK, BLOCKS_PER_S, LIVE, SECONDS = 600, 30, 15, 90


def block(n):
    return [(V4, b"\x20" + struct.pack("!I", (64 << 24) + (n * BLOCK + it) * 4099 % (1 << 30))) for it in range(BLOCK)]


def check(lab):
    keys = [(V4, b"\x18" + (0x100000 + n * 7919 % TABLE * 64).to_bytes(3, "big")) for n in range(TABLE)]
    feed, hosts, padding = Speaker("198.18.1.1", [V4], hold=60), Speaker("198.18.1.2", [V4], hold=60), attribute(0xC0, 200, bytes(150))
    change = lambda numbers: feed.send(b"".join(feed.announcement([keys[n % TABLE]], attribute(0x80, 4, struct.pack("!I", n)) + padding) for n in numbers))
    busy = True

    def churn():
        began, done = time.monotonic(), TABLE
        while busy:
            due = TABLE + int((time.monotonic() - began) * CHANGES_PER_S)
            change(range(done, due))
            feed.send(feed.withdrawal([keys[(due + 1000) % TABLE]]) * (not CONTROL))
            done = due
            time.sleep(0.02)

    change(range(TABLE))
    time.sleep(1)
    clients = [Speaker(f"198.19.0.{n}", [V4], hold=60, buffer=256 << 10) for n in range(1, 7)]
    assert wait_for(lambda: all(it.ends_of_rib for it in clients), 40)
    for it in clients:
        it.rate = 700_000
    background(churn)
    time.sleep(15)
    for it in clients:
        it.rate = CRAWL
        time.sleep(2.5)
    began, n = time.monotonic(), 0
    while time.monotonic() < began + SECONDS:
        n += 1
        if not hosts.send(hosts.announcement(block(n)) + hosts.withdrawal(block(n - LIVE))):
            break
        time.sleep(max(0, began + n / BLOCKS_PER_S - time.monotonic()))
    busy = False
    time.sleep(0.5)
    change(range(TABLE))
    say(f"{(n - LIVE) * BLOCK} prefixes have come and gone; the clients hold {[len(it.table) for it in clients]} routes, and read on")
    for it in clients:
        it.reads, it.rate = True, 0
    due = {*keys, *(key for it in range(n - LIVE + 1, n + 1) for key in block(it))}
    is_wrong = lambda it: not (it.ended or hosts.ended) and set(it.table) != due
    wait_for(lambda: time.sleep(0.2) or not any(map(is_wrong, clients)), 30)
    time.sleep(5)
    print(*lab.log("forgotten")[:1], *lab.log("resources")[:3], sep="\n")
    closed = [f"{it.address} was closed: {it.ended}" for it in (feed, hosts, *clients) if it.ended]
    return closed + [f"{it.address} has a wrong table" for it in clients if is_wrong(it)]


run_lab(check, both_versions(rest="[memory]\nbudget_mib = 256\n", hold=60), seconds=200)
