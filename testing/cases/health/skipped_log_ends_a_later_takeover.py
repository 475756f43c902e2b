#!/usr/bin/env python3
"""A slow client's session survives the absence of all its copies, and ends at the next takeover.

Of seven nodes, the three that hold the session are paused while a feed sends more than the Raft log keeps. One
returns, and serves the client a little. The new standbys followed the log, and hold the same view for other slow
clients. Once they have their copies, that one node dies too.

CONTROL=1: the log still has all that the node missed.
"""

import os
import time

from common import Peer, attribute, config, run, update, wait_for
from shares import keys
from speakers import number, say

PREFIXES, CLIENTS = 3000, 20
UPDATES = 500 if os.environ.get("CONTROL") == "1" else 12_000


def check(lab):
    def holders(peer, node=0):
        shown = lab.ask("show", "peer", peer.address, node=node)
        return [number(it) for it in [shown["owner"], *shown["standbys"]]]

    def announce(first, count):
        tags = (attribute(0xC0, 200, n.to_bytes(4, "big") + bytes(3000)) for n in range(first, first + count))
        return b"".join(update(feed.attributes(it), keys(n % PREFIXES, 1)[0][1]) for n, it in enumerate(tags))

    feed = Peer("198.18.1.1", ipv6=False)
    clients = [Peer(f"198.19.1.{n + 1}", ipv6=False, keep=False, buffer=8192) for n in range(CLIENTS)]
    feed.send(announce(0, PREFIXES))
    assert wait_for(lambda: all(it.received > 3000 * PREFIXES for it in clients), 60), "no first tables"
    victim = min(clients, key=lambda it: len(set(holders(it)) & set(holders(feed))))
    last, *others = holders(victim)
    asked = min(set(range(lab.nodes)) - {last, *others})
    for client in clients:
        client.reads = False
    feed.send(announce(PREFIXES, PREFIXES))
    later = announce(2 * PREFIXES, UPDATES)
    time.sleep(2)
    lab.fault("pause", last, *others)
    feed.send(later)
    time.sleep(1)
    lab.fault("resume", last)
    time.sleep(5)
    had, victim.reads = victim.received, True
    while victim.received < had + (3 << 20) and not victim.ended:
        time.sleep(0.001)
    victim.reads = False
    assert wait_for(lambda: len(holders(victim, asked)) == 3, 60) and not victim.ended, victim.ended
    say("the copies are on", holders(victim, asked))
    lab.fault("kill", last)
    time.sleep(2)
    victim.reads = True
    wait_for(lambda: victim.ended, 10)
    print(*lab.log("cannot tell which routes"), sep="\n")
    return [f"the session of {victim.address} ended: {victim.ended}"] * bool(victim.ended)


run(check, config(rest="[memory]\nbudget_mib = 2048\n"), nodes=7)
