#!/usr/bin/env python3
"""One node of three is down. A second has had SIGTERM, and rightly serves on: "not stopping yet". Over 10 s later the operator hands the
sessions over to a healthy shadow. The waiting node exits as soon as it sees the release, before that is saved. The old cluster has then lost
its majority, the new one may not speak, and every session times out. Nothing was forced or killed.

FSYNC_MS (default 30) is how long each fsync of the old nodes takes, through strace; 0 leaves the disks alone. NODES=2 has an old cluster
of two, with no node down.

Promises: G29, no command and no SIGTERM ends a session, in any order and also while other nodes are down; O2; U4.

CONTROL=1 sends the SIGTERM 2 s before the hand-over."""

import os
import signal
import time

from common import wait_for
from speakers import V4, say
from two_clusters import connect
from upgrade import CONTROL, pair_of, slow_disks
from wiring import ended, main

FSYNC_MS, NODES = int(os.environ.get("FSYNC_MS", "30")), int(os.environ.get("NODES", "3"))


def check(net):
    pair = pair_of(net, "apart", sizes=(NODES, 3))
    pair.start()
    old, new = pair.old, pair.new
    peers = [connect(net, f"198.19.0.{n}", [V4]) for n in range(1, 13)]
    if NODES == 3:
        old.signal(signal.SIGTERM, 2)
        assert wait_for(lambda: old.living() == [0, 1], 20)
    old.signal(signal.SIGTERM, 1)
    if FSYNC_MS:
        slow_disks(old, FSYNC_MS / 1000)
    time.sleep(2 if CONTROL else 12)
    assert old.living() == [0, 1] and not any(it.ended for it in peers)
    since = time.monotonic()
    pair.hand_over()
    wait_for(lambda: all(it.ended for it in peers), 15)
    print(*net.log("stopping")[-2:], sep="\n")
    say("the new cluster is", new.state().get("duty"))
    return ended(peers, since)


main(check)
