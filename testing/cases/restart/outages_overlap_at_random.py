#!/usr/bin/env python3
"""`outages_overlap_at_random.py SEED [SECONDS]`: four sites lose their links beyond the gateway at random, while nodes fail.

Each site has two sources, whose routes end with their sessions, and two clients with graceful restart. An outage outlasts all hold
timers. The site's peers return within 10 s of its link, which can fail again before the sources are back. A client must get no
End-of-RIB without the routes of its own site, and must get one within 30 s of that site's last table.

With SHORT=1 the peers give up before the cluster may have. FLAPS is the chance of a second failure.
FAULTS chooses among kill, pause, term, hand-over, change and none. SPOIL=1 makes the sources late.
"""

import os
import random
import signal
import sys
import time

from common import STRATUS, background
from plant import Cluster, network, until
from restarts import capabilities, keys
from speakers import V4, say
from wiring import main

ENV, now = os.environ.get, time.monotonic
SEED, SECONDS, HOLD_S = int(sys.argv[1]), int(sys.argv[2]) if sys.argv[2:] else 70, 6
FAULTS, SITES = ENV("FAULTS", "kill,pause,term,hand-over,change").split(","), int(ENV("SITES", 4))
TEXT = """[memory]\nbudget_mib = 512\n[policy.in]\ndefault = "accept"\n[[policy.in.term]]\nthen.med = {}\n[group.clients]\nrole = "client"\nimport = "in"
hold_time = 6\ngraceful_restart = true\nrestart_time = 300\n[[peer]]\naddress = "198.19.0.0/16"\ngroup = "clients"\n""".format
found = []


class Site:
    def __init__(self, net, number):
        self.net, self.number, self.draw, self.peers, self.era = net, number, random.Random(SEED * 10 + number), {}, 0
        self.routes = [keys(100, 200 * number + 100 * n) for n in range(2)]
        for n in range(4):
            self.connect(n, 0, self.era, is_first=True)

    def connect(self, n, delay_s, era, is_first=False):
        time.sleep(delay_s)
        while era == self.era:
            try:
                peer = self.net.peer(f"198.19.{self.number}.{n + 1}", [V4], hold=HOLD_S, more=capabilities(restart=300 if n > 1 else None), patience=1.5)
                break
            except OSError:
                time.sleep(0.3)
        else:
            return
        self.peers[n], began = peer, now()
        if n < 2:
            peer.send(peer.announcement(self.routes[n]))
        peer.end_of_rib(V4)
        say(peer.address, "is up")
        if n > 1 and not is_first and until(lambda: peer.ends_of_rib or peer.ended, 200, 0.002) and peer.ends_of_rib:
            lacks = [n for n in range(2) if not all(it in peer.table for it in self.routes[n])]
            say(f"{peer.address} has End-of-RIB after {now() - began:.1f} s")
            found.extend(f"{peer.address} got End-of-RIB {now() - began:.1f} s into its session, without the routes of 198.19.{self.number}.{it + 1}" for it in lacks)

    def link(self, is_up):
        say(f"site {self.number} is", "back" if is_up else "cut off")
        verb = "del" if is_up else "add"
        self.net.sh("r", f"ip rule {verb} to 198.19.{self.number}.0/24 blackhole; ip rule {verb} from 198.19.{self.number}.0/24 blackhole")

    def outage(self, flaps):
        self.link(False)
        self.era += 1
        time.sleep(self.draw.uniform(0.6, 2) * HOLD_S if "SHORT" in os.environ else 2.5 * HOLD_S + self.draw.choice([1, 3, 8]))
        for it in self.peers.values():
            it.hang_up(True)
        time.sleep(0.3)
        self.peers = {}
        self.link(True)
        for n in range(4):
            delay_s = self.draw.choice([0, self.draw.uniform(0, 10)])
            background(self.connect, n, 40 if n < 2 and (flaps or "SPOIL" in os.environ) else delay_s, self.era)
        if flaps:
            time.sleep(self.draw.uniform(1, 4))
            self.outage(False)

    def run(self, end):
        while not time.sleep(self.draw.uniform(2, 20)) and now() < end and not found:
            found.extend(f"{it.address} lost its session: {it.ended}" for it in self.peers.values() if it.ended)
            self.outage(self.draw.random() < float(ENV("FLAPS", 0)))
            until(lambda: len(self.peers) == 4 or found, 60)
            if not until(lambda: found or all(self.peers[n].ends_of_rib for n in (2, 3)), 30):
                found.append(f"a client of site {self.number} has no End-of-RIB 30 s after its site's tables")


def check(net):
    head, draw = "".join(network(net, 3)), random.Random(SEED)
    sides = [Cluster(net, "a", 3, head + TEXT(0))] + [Cluster(net, "b", 3, head + TEXT(0), STRATUS, 7279, True) for _ in range("hand-over" in FAULTS)]
    for it in sides:
        it.start()
    assert all(it.settle() for it in sides)
    time.sleep(1)
    bystander, sites = net.peer("198.19.9.1", [V4], hold=HOLD_S), [Site(net, n) for n in range(SITES)]
    threads = [background(it.run, now() + SECONDS - 30) for it in sites]
    while not time.sleep(draw.uniform(1, 8)) and any(it.is_alive() for it in threads) and not found:
        cluster, how, node = sides[0], draw.choice(FAULTS), draw.randrange(3)
        say(how, f"n{node}")
        if how == "hand-over":
            status, said = cluster.hand_over_to(sides[1])
            say("the hand-over:", said.strip().splitlines()[-1])
            status or sides.reverse()
        elif how == "change":
            cluster.apply(head + TEXT(draw.randrange(99)), "--allow-loss", "--no-wait")
        elif how == "pause":
            cluster.signal(signal.SIGSTOP, node), time.sleep(draw.choice([0.3, 2])), cluster.signal(signal.SIGCONT, node)
        elif how != "none":
            cluster.kill(node) if how == "kill" else (cluster.signal(signal.SIGTERM, node), cluster.running[node].wait(90))
            time.sleep(draw.choice([0, 2])), cluster.start(node)
        sides[0].settle(20)
    return found + [f"a bystander's session ended: {bystander.ended}"] * bool(bystander.ended)


main(check, SECONDS + 150)
