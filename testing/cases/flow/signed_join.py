#!/usr/bin/env python3
"""Clients on both IP versions, with keys of 1 to 80 bytes or none, are taking a large table when HOW strikes.

links: each node's link to the peers goes down and up. Every client must get the whole table once.
stop, term: `cluster stop`, or SIGTERM to a cluster of one. Every client reads promptly, so each must get its Cease.
MSS sets `tcp_mss`, and SIGNED=0 is the control."""

import collections
import os
import random
import signal
import struct
import time

from common import ROUTER, STRATUS, attribute, background, wait_for
from speakers import V4, Speaker, refused_by_the_kernel, route, run_lab, say, settle

ENV = os.environ.get
HOW, MSS, SIGNED = ENV("HOW", "links"), ENV("MSS", "536"), int(ENV("SIGNED", "1"))
CLIENTS, ROUTES, NODES = int(ENV("CLIENTS", "60")), int(ENV("ROUTES", "2000")), 1 if HOW == "term" else 3
ADDRESSES = [f"2001:db8:1::1:{n + 1:x}" if n % 2 else f"198.19.1.{n + 1}" for n in range(CLIENTS + 1)]
PASSWORDS = ["".join(random.Random(n).choices("abcXYZ019", k=(80 - n * 79 // CLIENTS) * SIGNED * (n % 7 > 0))) for n in range(CLIENTS + 1)]


class Client(Speaker):
    def __init__(self, n):
        self.got = []
        super().__init__(ADDRESSES[n], [V4], password=PASSWORDS[n])

    def _take(self, body):
        self.got.append(hash(body))


def flap_links(lab, clients):
    for node in range(NODES):
        lab.on(node, "sh", "-c", f"ip link set peer0 down; sleep {0.05 + 0.2 * node}; ip link set peer0 up").check_returncode()
        say("node", node, "has flapped at", sum(len(it.got) for it in clients) // CLIENTS, "routes")
        time.sleep(0.5)
    wait_for(lambda: time.sleep(0.1) or all(it.ended or len(it.got) > ROUTES for it in clients), 30)
    say("longest silence", max(it.longest_silence for it in clients))
    tables = collections.Counter((it.ended, len(it.got), hash(frozenset(it.got))) for it in clients)
    return [f"tables differ: {tables}"] * ([it[:2] for it in tables] != [(None, ROUTES + 1)])


def stop(lab, clients):
    if HOW == "term":
        os.kill(int(lab.pids()[0]), signal.SIGTERM)
    else:
        say(lab.on(0, STRATUS, "cluster", "stop", "--force").stdout)
    wait_for(lambda: all(it.ended for it in clients), 15)
    ends = collections.Counter(it.ended for it in clients)
    say(ends, "after", sum(len(it.got) for it in clients) // CLIENTS, "routes")
    return [f"some got no Cease: {ends}"] * (list(ends) != ["NOTIFICATION 6/2"])


def check(lab):
    assert settle(lab)
    source, clients = Client(0), []
    for n in range(ROUTES):
        source.send(source.announcement([route(V4, f"16.{n % 251}.{n // 251}.0/24")], attribute(0xC0, 200, struct.pack("!H", n) * 1500 + bytes(n % 64))))
    assert wait_for(source.acknowledged, 30)
    time.sleep(1)
    for it in [background(lambda n: clients.append(Client(n)), n + 1) for n in range(CLIENTS)]:
        it.join()
    assert len(clients) == CLIENTS and wait_for(lambda: any(len(it.got) > 50 for it in clients), 10)
    say("striking at", sum(len(it.got) for it in clients) // CLIENTS, "routes")
    found = (flap_links if HOW == "links" else stop)(lab, clients)
    return found + [f"the kernel counts {it}" for it in refused_by_the_kernel().items()] + lab.log("panic")


TEXT = ROUTER + f'[group.all]\nrole = "client"\nhold_time = 9\ntcp_mss = {MSS}\n'
for address, password in zip(ADDRESSES, PASSWORDS):
    TEXT += f'[[peer]]\naddress = "{address}"\ngroup = "all"\n' + f'password = "{password}"\n' * bool(password)
run_lab(check, TEXT, NODES, ["--threads", ENV("THREADS", "4")], seconds=120)
