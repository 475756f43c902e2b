#!/usr/bin/env python3
"""A node that returns to service invites its sessions to a stream of its former tenure, and they leave it in a loop.

Sixty clients hold one route, and nothing changes. A node is paused until it is taken out, and resumed. Once the cluster
has settled, that node must be as idle as before.

CONTROL=1: a route changes while the node is out of service, which ends its stream.
"""

import os
import time

from common import Peer, config, proc, run, wait_for
from speakers import say, settle

CLIENTS = 60


def busiest_cores(lab):
    def ticks():
        return [sum(map(int, proc(pid, "stat").rsplit(")", 1)[1].split()[11:13])) for pid in lab.pids().values()]

    before = ticks()
    time.sleep(2)
    return max(new - old for old, new in zip(before, ticks())) / 2 / os.sysconf("SC_CLK_TCK")


def check(lab):
    feed = Peer("198.18.1.1", ipv6=False)
    clients = [Peer(f"198.19.0.{n + 1}", ipv6=False) for n in range(CLIENTS)]
    feed.announce("20.0.0.0/24")
    assert wait_for(lambda: all(it.has("20.0.0.0/24") for it in clients), 10), "no table"
    before = busiest_cores(lab)
    lab.fault("pause", 2)
    time.sleep(1)
    if os.environ.get("CONTROL") == "1":
        feed.announce("20.0.1.0/24")
    time.sleep(1)
    lab.fault("resume", 2)
    assert wait_for(lambda: lab.depositions(), 5) and settle(lab, 30), "the node did not leave and return"
    after = busiest_cores(lab)
    say(f"the busiest node took {before:.2f} cores before, and {after:.2f} after")
    return [f"an idle node takes {after:.2f} cores"] * (after > before + 0.2)


run(check, config(), seconds=90)
