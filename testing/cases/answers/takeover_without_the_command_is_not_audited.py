#!/usr/bin/env python3
"""`upgrade run` dies while the old cluster saves its release. The new cluster takes over by itself, and its audit trail never says so.

The old cluster's disks are a little slow, only so that the moment can be hit. It needs strace.
Cause: only the command's `Activate` is noted (upgrade/service/audit.rs), and not that of `duty::watch`. It is what is left of bug 1006.
Promise: operating.md, "Who did what".
CONTROL=1 lets the command live."""

import time

from two_clusters import Pair, connect, failed
from upgrade import slow_disks
from wiring import CONTROL, main


def check(net):
    pair = Pair(net, "apart")
    pair.start()
    old, new = pair.old, pair.new
    connect(net, "198.19.0.1", hold=9)
    slow_disks(old, 0.3)
    time.sleep(1)
    pair.hand_over("adopted", lambda command: time.sleep(0.2) or CONTROL or command.kill())
    time.sleep(4)
    assert new.speaks()
    trails = [it.do("audit")[1] for it in (old, new)]
    print(*trails)
    return failed(the_release_is_not_audited="hand the sessions over" in trails[0], the_takeover_is_not_audited="take the sessions over" in trails[1])


main(check)
