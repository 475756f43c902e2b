#!/usr/bin/env python3
"""With `budget_mib = 256`, four clients stall in turn while routes that they are not sent are replaced, until the old values
no longer fit. When they read on, they must be sent no route again, and no withdrawal of a route that they never had (P1).

CONTROL=1 lets them read all along."""

from speakers import *

CONTROL, HOLD, HIDDEN = os.environ.get("CONTROL") == "1", 90, 19_000
NO_ADVERTISE = attribute(0xC0, 8, bytes.fromhex("ffffff02"))


def check(lab):
    upstream, needless = Speaker("198.18.1.1", [V4], HOLD), []

    def seen(peer, key, _, found):
        if peer.table.get(key, {}).get(0) == found:
            needless.append(peer.address)

    def send(first, count, version, more):
        for n in range(count):
            padding = attribute(0xC0, 200, struct.pack("!II", n, version) + bytes(850))
            upstream.send(upstream.announcement([route(V4, f"{first}.{n % 250}.{n // 250}.0/24")], more + padding))
        assert wait_for(upstream.acknowledged, 60)
        time.sleep(3)

    clients = [Speaker(f"198.19.1.{n}", [V4], HOLD, seen=seen, buffer=4096) for n in range(1, 5)]
    send(16, HIDDEN, 0, NO_ADVERTISE)
    for version, it in enumerate(clients, 1):
        it.reads = CONTROL
        send(20, 1000, version, b"")
        send(16, HIDDEN, version, NO_ADVERTISE)
    for it in clients:
        it.reads = True
    time.sleep(10)
    assert not any(it.ended for it in [upstream, *clients])
    return [f"{len(set(needless))} clients got {len(needless)} needless routes or withdrawals"] * bool(needless)


run_lab(check, config(rest="[memory]\nbudget_mib = 256\n").replace(f"hold_time = {HOLD_S}", f"hold_time = {HOLD}"))
