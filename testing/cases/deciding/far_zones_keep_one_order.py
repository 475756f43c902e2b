#!/usr/bin/env python3
"""far_zones_keep_one_order.py SEED [FAULT...]: the leader fails under churn, in three zones that are 20 ms apart.

Only there do followers count commits themselves, with several rounds in flight. Beside P1 to P4 for each client, one order of
decisions must explain all clients, and no node may answer `show route` with less than any client had seen before the question.

FAULT is kill, crash, pause, blip, partition, one-way, cut, lose, drain, zone-kill, zone-partition, pair (the leader and a far follower
are cut off) or twice (the next leader is paused too). SPOIL=1 notes what clients have seen too late, to show that stale answers are seen.
LATE=MS first delays all that the leader hears, so that its followers are further ahead of it."""

import collections
import os
import random
import re
import struct
import sys
import time

from asking import get
from common import attribute, background, config
from speakers import V4, Load, Speaker, cluster, number, route, run_lab, say, settle

ENV = os.environ.get
SEED, FAULTS, NODES = int(sys.argv[1]), sys.argv[2:] or ["kill", "pause", "partition", "one-way"], int(ENV("NODES", "5"))
PROBE = "17.0.0.0/24"
PROBE_KEY = route(V4, PROBE)


class Recorded(Load):
    def __init__(self, lab):
        self.lab, self.histories, self.newest, self.counts = lab, collections.defaultdict(list), 0, collections.Counter()
        super().__init__([f"198.19.{SEED % 100}.{i}" for i in (1, 2, 3)], [f"198.19.200.{i + 1}" for i in range(12)], (V4,), prefixes=24, rate=900)
        self.prober = Speaker("198.19.201.1")
        background(self.probe)
        for node in range(NODES):
            background(self.ask, node)

    def _seen(self, peer, key, path_id, found):
        super()._seen(peer, key, path_id, found)
        if found and key == PROBE_KEY:
            self.newest = max(self.newest, int.from_bytes(found[32][8:], "big"))
        elif found:
            self.histories[key, peer].append(struct.unpack("!4xII", found[32]))

    def probe(self):
        version = 1
        while self.prober.send(self.prober.announcement([PROBE_KEY], attribute(0xC0, 32, struct.pack("!III", 65000, 9, version)))):
            version += 1
            time.sleep(0.005)

    def ask(self, node):
        while True:
            seen = self.newest
            status, body = get(self.lab, node, f"/v1/routes?prefix={PROBE}", 0.5)
            time.sleep(0.005)
            seen = self.newest if ENV("SPOIL") else seen
            self.counts["answers" if status == 200 else "unanswered"] += 1
            found = re.search(rb"65000:9:(\d+)", body)
            if status == 200 and (int(found[1]) if found else 0) < seen:
                self.faults.append(f"n{node} answered {found[0] if found else body} after a client had seen {seen}")

    def disorder(self):
        """Each version of the winning source is decided once. No client may have a loser's version after it that another has outgrown before it."""
        histories, self.histories, before, bad = self.histories, collections.defaultdict(list), collections.Counter(), 0
        for is_judging in (False, True):
            for (key, _), history in histories.items():
                latest = [0, 0, 0]
                for source, version in history:
                    latest[source] = version
                    if source:
                        bad += is_judging and version < before[key, latest[0], source]
                    else:
                        for loser in (1, 2):
                            before[key, version, loser] = max(before[key, version, loser], latest[loser])
        self.counts["routes judged"] += sum(map(len, histories.values()))
        return [f"P4: no one order explains {bad} advertisements"] * bool(bad)


def strike(lab, fault, draw):
    leader = number(cluster(lab)["leader"])
    if ENV("LATE"):
        lab.fault("delay", ENV("LATE"), leader, "way=in", "port=nodes")
        time.sleep(1)
    zone = [n for n in range(NODES) if n % 3 == leader % 3]
    far = draw.sample([n for n in range(NODES) if n not in zone], NODES - len(zone))
    victims = zone if fault.startswith("zone") else [leader, far[0]] if fault == "pair" else [leader]
    kind = {"blip": "pause", "twice": "pause", "pair": "partition"}.get(fault, fault.removeprefix("zone-"))
    if fault == "one-way":
        way = draw.choice([1, -1])
        for other in far:
            lab.fault("cut-one-way", *[other, leader][::way])
    else:
        lab.fault(kind, *[20] * (fault == "lose"), *victims, *far[: fault == "cut"])
    time.sleep(draw.uniform(0.05, 0.3) if fault == "blip" else draw.uniform(0.7, 2.5))
    if fault == "twice":
        victims.append(number(cluster(lab, far[0])["leader"]))
        lab.fault("pause", victims[1])
        lab.fault("resume", victims.pop(0))
        time.sleep(1)
    lab.fault(*([end, *victims] if (end := {"kill": "restart", "crash": "restart", "pause": "resume", "drain": "undrain"}.get(kind)) else ["heal"]))


def check(lab):
    sys.setswitchinterval(0.001)
    lab.fault("delay", 10, "all", "with=other-zones")
    load, draw = Recorded(lab), random.Random(SEED)
    for fault in FAULTS:
        assert settle(lab)
        load.start()
        time.sleep(2)
        strike(lab, fault, draw)
        lab.fault("delay", 10, "all", "with=other-zones")
        time.sleep(1.5)
        complaints = load.verdict() + load.disorder() + [f"P1: {load.prober.ended}"] * bool(load.prober.ended)
        say(f"{fault}: longest pause {load.longest_pause:.2f} s", dict(load.counts))
        if complaints:
            return complaints
    return lab.log("panic")[:3]


if __name__ == "__main__":
    run_lab(check, config(), NODES, ["--zones", 3, "--doors", NODES * (SEED % 2), "--threads", 1], seconds=60 + 45 * len(FAULTS))
