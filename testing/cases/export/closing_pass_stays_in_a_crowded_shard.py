#!/usr/bin/env python3
"""A feed has 60,000 /48s of one IPv6 /32, which share 2,000 attribute sets, and changes them all every 2 s for 16 s. Three clients read at 150 to 250 KB/s,
which is the whole table in 4 to 7 s. Then all input goes quiet. No node fails.

Each client must be right within 30 s (P3). CONTROL=1 spreads the same number of routes over many /32s.
RATES sets the three rates: below 128 KiB/s a client is sent short steps (bug 2860)."""

from operating import *

COUNT, SETS = 60_000, 2000
RATES = [int(it) for it in ENV("RATES", "150000,200000,250000").split(",")]
KEYS = [(V6, b"\x30" + ((0x24000001 << 16) + (n * 4099 if CONTROL else n)).to_bytes(6, "big")) for n in range(COUNT)]


def check(lab):
    feed, padding = Speaker("198.19.0.1", [V6], hold=60), attribute(0xC0, 200, bytes(200))
    table = lambda version: b"".join(feed.announcement(KEYS[n::SETS], attribute(0xC0, 32, struct.pack("!III", 65000, n, version)) + padding) for n in range(SETS))
    behind = lambda peer, version: COUNT - sum(it[0][32][8:] == struct.pack("!I", version) for it in list(peer.table.values()))
    clients = [Speaker(f"198.19.0.{n}", [V6], hold=60, buffer=32 << 10) for n in (11, 12, 13)]
    feed.send(table(0))
    assert wait_for(lambda: all(len(it.table) == COUNT for it in clients), 30)
    for it, rate in zip(clients, RATES):
        it.rate = rate
    last = int(ENV("ROUNDS", 9))
    for version in range(1, last + 1):
        time.sleep(2)
        feed.send(table(version))
    assert wait_for(feed.acknowledged, 5)
    quiet, before, took = time.monotonic(), {it: it.updates for it in clients}, {}
    while len(took) < len(clients) and time.monotonic() < quiet + 100:
        time.sleep(0.5)
        took.update({it: time.monotonic() - quiet for it in clients if it not in took and not behind(it, last)})
    assert not any(it.ended for it in (feed, *clients)) and not lab.depositions()
    for it in clients:
        say(f"{it.rate} B/s, a table in {len(table(0)) / it.rate:.1f} s: right after {took.get(it, 100):.0f} s, and {it.updates - before[it]} UPDATEs")
    return [f"{it.address} was still wrong {took.get(it, 100):.0f} s after the input went quiet" for it in clients if took.get(it, 100) > 30]


run_lab(check, both_versions(hold=60), seconds=200)
