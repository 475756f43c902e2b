#!/usr/bin/env python3
"""Three feeds have sent 800,000 prefixes each (TABLE), of which clients are sent 256. For 40 s (SECS) a script runs `config apply --no-wait` every second (GAP).
Each change edits an import term that matches nothing, and the MED that export sets. A client connects after the first of them. No node fails.

Its first table is to wait for the change before its session, and for no later one: it must have End-of-RIB before the changes stop.
CONTROL=1 edits only import."""

from operating import *

os.environ["STRATUS_NO_WAIT"] = "0"
TABLE, GAP, SECS = int(ENV("TABLE", 800_000)), float(ENV("GAP", 1)), int(ENV("SECS", 40))
RULES = '[policy.in]\ndefault = "accept"\nterm = [{ match.community = ["64999:1"], then.action = "reject" }]\n'
RULES += '[policy.out]\nterm = [{ match.prefix = ["128.0.0.0/2 le 32"], then.med = 1, then.action = "accept" }]\n'


def check(lab):
    bulk = [(V4, b"\x18" + (0x100000 + n * 7).to_bytes(3, "big")) for n in range(TABLE)]
    keys = list({shard_of(n): (V4, b"\x10" + n.to_bytes(2, "big")) for n in range(0x8000, 0xC000)}.values())
    feeds = [Speaker(f"198.18.1.{n}", [V4], hold=30) for n in (1, 2, 3)]
    for it in feeds:
        it.send(b"".join(it.announcement(bulk[n : n + 20], tag(n), n % 3) for n in range(0, TABLE, 20)))
    feeds[0].send(feeds[0].announcement(keys))
    assert wait_for(lambda: all(it.acknowledged() for it in feeds), 60) and settle(lab)
    older = Speaker("198.19.0.1", [V4], hold=30)
    assert wait_for(lambda: len(older.table) == len(keys), 30)

    def change(n):
        edit = lambda text: text.replace("64999:1", f"64999:{n}").replace("med = 1", f"med = {1 if CONTROL else n}")
        apply(lab, edited(lab, edit), "--no-wait")

    change(2)
    client, began, n = Speaker("198.19.0.2", [V4], hold=30), time.monotonic(), 2
    while not wait_for(lambda: client.ends_of_rib, GAP) and time.monotonic() < began + SECS:
        change(n := n + 1)
    waited, held, has_end = time.monotonic() - began, len(client.table), bool(client.ends_of_rib)
    reached = min(int.from_bytes(it[0][4], "big") for it in list(older.table.values()))
    assert wait_for(lambda: client.ends_of_rib, 60) and not client.ended
    say(f"End-of-RIB after {time.monotonic() - began:.1f} s and {n - 1} changes; all routes of an older client were of change {reached - 1} or later")
    return [f"after {waited:.0f} s the new client had {held} of {len(keys)} routes and no End-of-RIB, though change {reached - 1} had reached every shard"] * (not has_end and reached > 2)


run_lab(check, both_versions(clients='export = "out"', rest=RULES, hold=30).replace('import = "any"', 'import = "in"'), seconds=200)
