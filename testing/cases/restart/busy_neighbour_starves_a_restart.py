#!/usr/bin/env python3
"""A graceful restart holds up every peer's withdrawals for many seconds, while another peer of its node keeps sending.

Three nodes are MS (45) ms apart each way. Three eBGP peers, one on each node, change one losing path 100 times a second.
Twenty feeds have a Restart Time of RESTART_S (120) s. One after the other they reset their connections, are back within a second,
and send the same routes again, and End-of-RIB. Then another peer withdraws a prefix. A client must lose none of the
feeds' routes, and must hear of that withdrawal within 5 s. This is done 14 times.

CONTROL=1: the eBGP peers send nothing.
"""

from operating import *

MS, KEYS, RESTART_S, FEEDS = int(ENV("MS", 45)), many(220), int(ENV("RESTART_S", 120)), 20


def one_on_each_node(lab, addresses):
    found = {}
    for address in addresses:
        peer = Speaker(address, (V4,), hold=90)
        if found.setdefault(owner(lab, address), peer) is not peer:
            peer.hang_up()
        if len(found) == lab.nodes:
            return list(found.values())


def check(lab):
    assert settle(lab)
    best, feeds, lost = Speaker("198.19.0.1", (V4,), hold=90), {}, []
    best.send(best.announcement(KEYS[:20]))
    busy = one_on_each_node(lab, [f"198.18.1.{n}" for n in range(1, 40)])

    def connect(n):
        feed = feeds[n] = Speaker(f"198.19.1.{n}", (V4,), hold=90, restart=RESTART_S, restarted=n in feeds)
        feed.send(feed.announcement(KEYS[10 * n + 10 : 10 * n + 20]) + update())

    def restart(n):
        time.sleep(0.043 * n)
        feeds[n].hang_up(True)
        time.sleep(0.2)
        connect(n)

    def churn(peer):
        for n in range(10**9):
            peer.send(peer.announcement(KEYS[:1], tag(n)))
            time.sleep(0.01)

    for n in range(1, FEEDS + 1):
        connect(n)
    note = lambda _, key, __, found: found or key in KEYS[:20] or lost.append(time.monotonic())
    client = Speaker("198.19.2.1", (V4,), hold=90, seen=note)
    lab.fault("delay", MS, "all", "port=nodes")
    time.sleep(2)
    assert settle(lab) and len(client.table) == len(KEYS)
    for it in busy * (not CONTROL):
        background(churn, it)
    for turn in range(14):
        time.sleep(1)
        for it in feeds.values():
            it.send(message(4))
        time.sleep(1)
        began = time.monotonic()
        for it in [background(restart, n) for n in feeds]:
            it.join()
        assert wait_for(lambda: all(it.acknowledged() and not it.ended for it in feeds.values()), 3)
        back = time.monotonic()
        best.send(best.withdrawal([KEYS[1 + turn]]))
        wait_for(lambda: KEYS[1 + turn] not in client.table, 45)
        took = time.monotonic() - back
        say(f"all were back, and their tables acknowledged, within {back - began:.1f} s; the withdrawal then took {took:.1f} s")
        time.sleep(0.5)
        found = [f"{len(lost)} routes of feeds that were back were withdrawn"] * bool(lost)
        found += [f"a session ended: {it.ended}" for it in feeds.values() if it.ended]
        if found := found + [f"another peer's withdrawal took {took:.1f} s"] * (took > 5):
            print(*lab.log("session ended.*198.19.1"), sep="\n")
            return found
    return []


run_lab(check, both_versions(clients="graceful_restart = true", hold=90), flags=["--threads", 2], seconds=120)
