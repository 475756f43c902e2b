#!/usr/bin/env python3
"""A client reads 200 KB/s, and gets the table of 200,000 prefixes (2,000 sets of attributes) in some 6 s. The feed changes all of
its routes every 1.5 s until the client is in a closing pass, and then pauses until that has been left. It does so four times, which makes
pauses of some 4, 6, 10 and 18 s. After a fifth burst all input goes quiet. No node fails.

Within 30 s of that, the client must hold the best paths (B4). CONTROL=1: one burst only.
PERIOD=10 RATE=75000: the feed pays no heed to the client, and changes its routes nine times, 10 s apart."""

import itertools

from operating import *

COUNT, SETS, RATE = 200_000, 2000, int(ENV("RATE", 200_000))
PAUSES = 0 if CONTROL else int(ENV("PAUSES", 4))
PERIOD = int(ENV("PERIOD", 0))
KEYS = [(V4, bytes([24]) + (0x100000 + 53 * n).to_bytes(3, "big")) for n in range(COUNT)]


def check(lab):
    random.Random(1).shuffle(KEYS)
    feed, rounds = Speaker("198.19.0.1", [V4], hold=60), 255
    stamp = lambda n, version: attribute(0xC0, 32, struct.pack("!III", 65000, n, version))
    table = lambda version: b"".join(feed.announcement(KEYS[n::SETS], stamp(n, version), 4) for n in range(SETS))
    tables, final = itertools.cycle([table(n) for n in range(1, 8)]), table(rounds)
    feed.send(table(0))
    time.sleep(3)
    last, sent = [0], [0]

    def seen(peer, key, _, found):
        sent[0] += 1
        last[0] += bool(found) and found[32][-1] == rounds

    began, client = time.monotonic(), Speaker("198.19.0.9", [V4], hold=60, seen=seen, buffer=32768)
    client.rate = RATE
    assert wait_for(lambda: client.ends_of_rib, 40) and len(client.table) == COUNT
    say(f"the whole table took {time.monotonic() - began:.1f} s, in {client.updates} UPDATEs")

    def is_packed_badly(seconds):
        updates, routes = client.updates, sent[0]
        time.sleep(seconds)
        return sent[0] - routes < 12 * (client.updates - updates)

    def burst():
        for _ in range(12):
            feed.send(next(tables))
            if [is_packed_badly(0.5) for _ in range(3)][-1]:
                break

    for _ in range(8 if PERIOD else 0):
        time.sleep(PERIOD)
        feed.send(next(tables))
    for _ in range(0 if PERIOD else PAUSES):
        burst()
        began = time.monotonic()
        while is_packed_badly(0.5):
            pass
        say(f"a pause of {time.monotonic() - began + 1.5:.1f} s")
    time.sleep(PERIOD) if PERIOD else burst()
    feed.send(final)
    assert wait_for(feed.acknowledged, 10)
    quiet, updates, routes = time.monotonic(), client.updates, sent[0]
    wait_for(lambda: last[0] >= COUNT, 30)
    wrong = COUNT - last[0]
    is_done = wait_for(lambda: last[0] >= COUNT, 30)
    say(f"{'right' if is_done else 'still wrong'} {time.monotonic() - quiet:.1f} s after input went quiet; {sent[0] - routes} routes in {client.updates - updates} UPDATEs since")
    assert not (feed.ended or client.ended or lab.depositions())
    return [f"30 s after input went quiet, the client had old routes for {wrong} of {COUNT} prefixes"] * (wrong > 0)


run_lab(check, both_versions(hold=60), seconds=280)
