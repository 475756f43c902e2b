#!/usr/bin/env python3
"""Peers whose export policy refuses all of a feed's routes connect while that feed sends its table. Each prefix is announced once.
No node fails. Those peers must not be sent withdrawals of prefixes that they never held. CONTROL=1: they connect before the feed sends."""

from operating import *

COUNT = int(ENV("COUNT", 1_000_000))
POLICY = '[policy.out]\ndefault = "accept"\n[[policy.out.term]]\nmatch = { community = ["1:7"] }\nthen = { action = "reject" }\n'
KEYS = [(V4, bytes([24]) + (0x100000 + 11 * n).to_bytes(3, "big")) for n in range(COUNT)]


def check(lab):
    feed, sent, peers = Speaker("198.19.0.1", [V4], hold=60), {}, []
    table = b"".join(feed.announcement(KEYS[n : n + 500], tag(7)) for n in range(0, COUNT, 500))

    def seen(peer, key, _, found):
        sent[peer.address] = sent.get(peer.address, 0) + 1

    def connect():
        for n in range(1, 21):
            peers.append(Speaker(f"198.18.1.{n}", [V4], hold=60, seen=seen))
            time.sleep(0.05)

    CONTROL and connect()
    background(feed.send, table)
    CONTROL or connect()
    assert wait_for(lambda: feed.acknowledged() and all(it.ends_of_rib for it in peers), 30)
    time.sleep(5)
    say("withdrawals:", sent)
    assert not any(it.table or it.ended for it in peers) and not lab.depositions()
    return [f"{len(sent)} of {len(peers)} peers were sent withdrawals of prefixes that they never held, up to {max(sent.values(), default=0)}"] * bool(sent)


run_lab(check, both_versions(outside='export = "out"', rest=POLICY, hold=60), seconds=100)
