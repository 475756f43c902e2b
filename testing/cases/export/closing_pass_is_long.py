#!/usr/bin/env python3
"""A client reads 200 KB/s, and gets the table of 200,000 prefixes (2,000 sets of attributes) in some 6 s. The feed changes all of
its routes every 2 s for a while, and then all input goes quiet. No node fails.

Within 30 s of that, the client must hold the best paths (B4). CONTROL=1: the feed changes its routes only twice. GAP is the seconds between changes."""

from operating import *

COUNT, SETS, RATE = int(ENV("COUNT", 200_000)), int(ENV("SETS", 2000)), int(ENV("RATE", 200_000))
ROUNDS = 2 if CONTROL else int(ENV("ROUNDS", 12))
KEYS = [(V4, bytes([24]) + (0x100000 + 53 * n).to_bytes(3, "big")) for n in range(COUNT)]


def check(lab):
    draw = random.Random(1)
    draw.shuffle(KEYS)
    feed = Speaker("198.19.0.1", [V4], hold=60)
    stamp = lambda n, version: attribute(0xC0, 32, struct.pack("!III", 65000, n, version))
    tables = [b"".join(feed.announcement(KEYS[n::SETS], stamp(n, version), 4) for n in range(SETS)) for version in range(ROUNDS + 1)]
    feed.send(tables[0])
    time.sleep(3)
    last, sent = [0], [0]

    def seen(peer, key, _, found):
        sent[0] += 1
        last[0] += bool(found) and found[32][-1] == ROUNDS

    began, client = time.monotonic(), Speaker("198.19.0.9", [V4], hold=60, seen=seen, buffer=32768)
    client.rate = RATE
    assert wait_for(lambda: client.ends_of_rib, 40) and len(client.table) == COUNT
    say(f"the whole table took {time.monotonic() - began:.1f} s, in {client.updates} UPDATEs")
    for table in tables[1:]:
        time.sleep(float(ENV("GAP", 2)))
        feed.send(table)
    assert wait_for(feed.acknowledged, 10)
    quiet, updates, routes = time.monotonic(), client.updates, sent[0]
    wait_for(lambda: last[0] >= COUNT, 30)
    wrong = COUNT - last[0]
    is_done = wait_for(lambda: last[0] >= COUNT, int(ENV("PATIENCE", 60)))
    say(f"{'right' if is_done else 'still wrong'} {time.monotonic() - quiet:.1f} s after input went quiet; {sent[0] - routes} routes in {client.updates - updates} UPDATEs since")
    assert not (feed.ended or client.ended or lab.depositions())
    return [f"30 s after input went quiet, the client had old routes for {wrong} of {COUNT} prefixes"] * (wrong > 0)


run_lab(check, both_versions(hold=60), seconds=200)
