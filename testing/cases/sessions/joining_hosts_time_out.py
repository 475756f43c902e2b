#!/usr/bin/env python3
"""HOSTS hosts connect at 2,000 a second, and each announces one /32, while one peer changes CHURN routes a second.

While they get their tables, one node is killed, and started again after 4 s. With KILL=0 nothing fails, and it shows less often.
No link is limited, and each node has a core of its own. The hosts have the fourth, and their own lag is checked.
No hold timer (9 s) may expire (P1), and no host may hear nothing for half of that ("At the limits").

With CONTROL=1 only a tenth of the hosts announce a route.
"""

import os
import random
import struct
import time

from common import attribute, background, config, update, wait_for
from limits_lib import (
    CONTROL,
    CORES,
    Crowd,
    Watch,
    client_address,
    pin,
    plain,
    proc,
    setting,
    v4,
)
from speakers import run_lab

HOSTS, CHURN, SECONDS = setting("HOSTS", 19_000), setting("CHURN", 300), setting("LENGTH", 30)
KILL = setting("KILL", 1)


def table(n):
    is_sender = n % 10 == 0 or not CONTROL
    return plain(client_address(n), b"\x20\x0a\x01" + struct.pack("!H", n)) * is_sender + update()


def churn(peer):
    while CHURN and not peer.ended:
        marks = (attribute(0xC0, 8, struct.pack("!HH", 1, random.randrange(65536))) for _ in range(CHURN // 10))
        peer.send(b"".join(plain(peer.address, v4(random.randrange(2000)), it) for it in marks))
        time.sleep(0.1)


def mesh_mib(lab):
    """What each node has sent to the others."""
    lines = (line.split() for pid in lab.pids().values() for line in proc(pid, "net/dev").splitlines())
    return [int(it[9]) >> 20 for it in lines if it[0] == "mesh0:"]


def check(lab):
    assert len(CORES) >= 4
    os.sched_setaffinity(0, CORES[-1:])
    hosts = Crowd(map(client_address, range(HOSTS)), first=table, dials_per_s=2000)
    pin(lab)
    watch = Watch(lab, hosts)
    background(churn, watch.peers[5])
    hosts.order("connect")
    assert wait_for(lambda: hosts.count(hosts.UP) == HOSTS, 40)
    if KILL:
        time.sleep(3)
        lab.fault("kill", 1)
        time.sleep(4)
        lab.fault("restart", 1)
        time.sleep(0.3)
        pin(lab)
    end = time.monotonic() + SECONDS
    while time.monotonic() < end and hosts.count(hosts.UP) > HOSTS - 50:
        time.sleep(3)
        if watch.note("MiB between nodes", mesh_mib(lab)) < 70:
            break
    watch.worst = 0
    silence = max(hosts.silence)
    return watch.complaints(KILL) + [f"a host heard nothing for {silence:.1f} s of its 9"] * (silence > 4.5)


run_lab(check, config(), seconds=170)
