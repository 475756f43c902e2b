#!/usr/bin/env python3
"""Of seven nodes, the three that hold a prompt client's session are paused for 6 s. Meanwhile a feed on the others sends more than
the cluster log keeps. The majority waits 10 s for such a session, so it must go on, and its table must end up like the others'.

UPDATES=500 is the control: the log still has all that those nodes missed."""

from speakers import *

UPDATES, PREFIXES, PAUSE_S, HOLD = int(os.environ.get("UPDATES", 12_000)), 3000, 6, 60


def check(lab):
    def holders(peer):
        shown = lab.ask("show", "peer", peer.address)
        return {number(it) for it in [shown["owner"], *shown["standbys"]]}

    def announcement(n):
        return feed.announcement([keys[n % PREFIXES]], attribute(0xC0, 200, n.to_bytes(4, "big") + bytes(3000)))

    def churn():
        feed.send(later + feed.withdrawal(keys[:500]))

    def is_right(peer):
        return peer.ended or len(peer.table) == PREFIXES - 500 and peer.table == witness.table

    keys = [route(V4, f"16.{n % 250}.{n // 250}.0/24") for n in range(PREFIXES)]
    feed = Speaker("198.18.1.1", [V4], HOLD)
    clients = [Speaker(f"198.19.1.{n}", [V4], HOLD) for n in range(1, 5)]
    feed.send(b"".join(map(announcement, range(PREFIXES))))
    assert wait_for(lambda: all(len(it.table) == PREFIXES for it in clients), 60) and settle(lab)
    victim, *_, witness = sorted(clients, key=lambda it: len(holders(it) & holders(feed)))
    nodes = holders(victim)
    assert nodes != holders(feed)
    later = b"".join(map(announcement, range(PREFIXES, PREFIXES + UPDATES)))
    lab.fault("pause", *nodes)
    sender = background(churn)
    time.sleep(PAUSE_S)
    say(witness.updates - PREFIXES, "UPDATEs have passed meanwhile; it takes over 4,000 to show the bug")
    lab.fault("resume", *nodes)
    sender.join()
    is_done = wait_for(lambda: time.sleep(0.2) or all(map(is_right, clients)), 30)
    print(*lab.log("session end"), sep="\n")
    return [f"{it.address} lost its session: {it.ended}" for it in [feed, *clients] if it.ended] + ["a table is wrong"] * (not is_done)


run_lab(check, config().replace(f"hold_time = {HOLD_S}", f"hold_time = {HOLD}"), 7)
