#!/usr/bin/env python3
"""With `budget_mib = 256` and routes in half of their share, two clients stall while routes that they are not sent are replaced.
The old values just fit. With quiet input a node is then killed and restarted, and the clients read on. The fault must cause no UPDATE (P1),
so they must get no withdrawal of what they lack.

CONTROL=1 leaves out the fault."""

import collections

from speakers import *

HOLD, HIDDEN, REPLACED_AGAIN = 60, 19_000, 13_500
NO_ADVERTISE = attribute(0xC0, 8, bytes.fromhex("ffffff02"))


def check(lab):
    feed, needless = Speaker("198.18.1.1", [V4], HOLD), collections.Counter()

    def seen(peer, key, _, found):
        needless[peer.address] += peer.table.get(key, {}).get(0) == found

    def send(first, count, version, more):
        for n in range(count):
            padding = attribute(0xC0, 200, struct.pack("!II", n, version) + bytes(850))
            feed.send(feed.announcement([route(V4, f"{first}.{n % 250}.{n // 250}.0/24")], more + padding))
            if n % 500 == 499:
                time.sleep(0.05)
        time.sleep(3)

    def show_memory():
        say(re.findall(r"routes:\d+%", lab.on(0, STRATUS, "show", "cluster").stdout))

    clients = [Speaker(f"198.19.1.{n}", [V4], HOLD, seen=seen, buffer=4096) for n in (1, 2)]
    send(16, HIDDEN, 0, NO_ADVERTISE)
    for version, (it, count) in enumerate(zip(clients, (HIDDEN, REPLACED_AGAIN)), 1):
        it.reads = False
        send(20, 1000, version, b"")
        send(16, count, version, NO_ADVERTISE)
    time.sleep(4)
    show_memory()
    if os.environ.get("CONTROL"):
        time.sleep(10)
    else:
        lab.fault("kill", 2)
        time.sleep(6)
        show_memory()
        lab.fault("restart", 2)
        assert settle(lab)
    for it in clients:
        it.reads = True
    time.sleep(8)
    assert clients[0].table == clients[1].table and len(clients[0].table) == 1000
    return [f"{it} got {count} needless routes or withdrawals" for it, count in needless.items() if count]


run_lab(check, config(rest="[memory]\nbudget_mib = 256\n").replace(f"hold_time = {HOLD_S}", f"hold_time = {HOLD}"))
