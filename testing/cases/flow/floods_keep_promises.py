#!/usr/bin/env python3
"""floods_keep_promises.py SEED [FAULT...]: large floods that overlap, one round for each fault.

Two sources hand a table back and forth: one withdraws each piece as soon as the other's announcement of it is acknowledged.
A MAC address moves between their distinguishers with each piece. A watcher has a worse path to every prefix, so a decision
that is wrongly taken for proven costs it a route (I8). In some rounds a third source floods without a pause, with markers that
it announces, and changes only once. A quiet source changes a prefix inside the table, and clients join and count what End-of-RIB leaves them.

FAULT is none, kill, pause, blip, partition, lag, apply or apply-kill. SPOIL=1 withdraws first, to show that the gaps are seen.
GO_ON=1 does not stop at the first bad round. NOISY is the share of rounds with the third source, and ZONES=3 puts zones 20 ms apart."""

import array
import collections
import fcntl
import itertools
import os
import random
import struct
import sys
import termios
import time

from asking import cli, edited
from common import attribute, background, config, update, wait_for
from speakers import V4, Speaker, cluster, number, run_lab, say, settle

ENV, now, EVPN = os.environ.get, time.monotonic, (25, 70)
SEED, FAULTS = int(sys.argv[1]), sys.argv[2:] or ["lag", "kill", "apply-kill"]
PIECES, NODES, SECONDS, ZONES = int(ENV("PIECES", "200")), int(ENV("NODES", "3")), int(ENV("ROUND_S", "7")), int(ENV("ZONES", "0"))
POLICY = '[policy.in]\ndefault = "accept"\n[[policy.in.term]]\nmatch = { prefix = ["9.0.0.0/24"] }\nthen.action = "reject"\n'
COMPLAINTS, COUNTS, REFUSED = collections.Counter(), collections.Counter(), set()


def prefixes(first, count):
    return b"".join(struct.pack("!I", 24 << 24 | first + i) for i in range(count))


def marker(version):
    return prefixes((80 << 16) + 257 * version, 1)


TABLE = [prefixes((16 << 16) + 900 * i, 900) for i in range(PIECES)]
NOISE = [prefixes((64 << 16) + 900 * i, 900) for i in range(100)]
SMALL = TABLE[PIECES // 2][:4]


class Router(Speaker):
    """Keeps /24s as numbers, so that it can judge millions of them. A route's tag is its source and version."""

    def __init__(self, address, judges=True):
        self.judges, self.held, self.first_seen, self.at_end_of_rib, self.written = judges, {}, {}, None, 0
        self.floors, self.macs = collections.defaultdict(dict), collections.defaultdict(set)
        self.began, self.table_took = now(), float("inf")
        super().__init__(address, (V4, EVPN), patience=15)
        self.socket.setsockopt(1, 7, 1 << 18)

    def _take(self, body):
        if len(body) == 4 and self.at_end_of_rib is None:
            self.at_end_of_rib, self.table_took = set(self.held), now() - self.began
        if self.judges:
            super()._take(body)
        elif (at := body.find(b"\xc0\x20\x0c\0\0\xfd\xe8")) > 0:
            self.first_seen.setdefault(struct.unpack_from("!II", body, at + 7), now())

    def _change(self, family, field, found):
        if family == EVPN:
            for at in range(0, len(field), 35):
                rd, homes = field[at + 2 : at + 10], self.macs[field[at + 25 : at + 31]]
                if not found and homes == {rd}:
                    COMPLAINTS[f"I8: {self.address} lost a MAC address"] += 1
                homes.add(rd) if found else homes.discard(rd)
            return
        keys = array.array("I", field)
        COUNTS["routes judged"] += len(keys)
        if keys and found:
            tag = source, version = struct.unpack("!4xII", found[32])
            if max(map(self.floors[source].get, keys, itertools.repeat(0))) > version:
                COMPLAINTS[f"P4: {self.address} stepped back"] += 1
            self.floors[source].update(dict.fromkeys(keys, version))
            self.held.update(dict.fromkeys(keys, tag))
        elif lost := sum(bool(self.held.pop(it, None)) and it not in REFUSED for it in keys):
            COMPLAINTS[f"I8: {self.address} lost a prefix"] += lost

    def attributes(self, version, preference):
        tag = attribute(0xC0, 32, struct.pack("!III", 65000, self.id[3], version))
        return attribute(0x40, 1, b"\0") + attribute(0x40, 2, b"") + attribute(0x40, 5, struct.pack("!I", preference)) + tag

    def offer(self, field, version, preference):
        return update(self.attributes(version, preference) + attribute(0x40, 3, self.id), field)

    def mac(self, piece, version=None):
        route = struct.pack("!BBHHI14xBHIB3s", 2, 33, 0, 65000, self.id[3], 48, 0x200, piece, 0, b"\0\1\1")
        if version is None:
            return update(attribute(0x80, 15, struct.pack("!HB", *EVPN) + route))
        mobility = attribute(0xC0, 16, struct.pack("!HHIHHI", 2, 65000, 1, 0x600, 0, version))
        return update(attribute(0x80, 14, struct.pack("!HBB4sx", *EVPN, 4, self.id) + route) + self.attributes(version, 100) + mobility)

    def write(self, data):
        self.send(data)
        self.written += len(data)
        return self.written

    def saved(self):
        """At least so many of the bytes that `write` has counted are acknowledged."""
        return self.written - struct.unpack("i", fcntl.ioctl(self.socket, termios.TIOCOUTQ, bytes(4)))[0]


class World:
    def __init__(self, lab):
        self.lab, self.draw, self.serial, self.busy = lab, random.Random(SEED), itertools.count(2), False
        self.sources = [Router(f"198.19.{SEED % 100}.{i}", False) for i in (1, 2, 3, 4)]
        self.giver, self.taker, self.noisy, self.quiet = self.sources
        self.watcher, self.client = (Router(f"198.19.{SEED % 100}.{i}") for i in (5, 6))
        # Those that judge lag by seconds, so another client tells the time.
        self.timer = Router(f"198.19.{SEED % 100}.7", False)
        self.due, self.markers, self.waits, self.joiners, self.refused = {}, {}, [], [], None
        for piece, field in enumerate(TABLE):
            self.announce(self.giver, field, 1, self.giver.mac(piece, 1))
        assert wait_for(lambda: len(self.watcher.held) == 900 * PIECES, 60)
        self.watcher.write(b"".join(self.watcher.offer(it, 1, 50) for it in TABLE))
        assert wait_for(self.watcher.acknowledged, 60)

    def announce(self, source, field, version, more=b""):
        self.due[field] = source.id[3], version
        return source.write(source.offer(field, version, 200 if source is self.quiet else 100) + more)

    def hand_over(self):
        def withdraw(ends):
            for piece, field in enumerate(TABLE):
                while not ENV("SPOIL") and (len(ends) <= piece or self.taker.saved() < ends[piece]):
                    time.sleep(0.0005)
                self.giver.write(update(withdrawn=field) + self.giver.mac(piece))

        while self.busy:
            version, ends = next(self.serial), []
            other = background(withdraw, ends)
            time.sleep(2 * bool(ENV("SPOIL")))
            for piece, field in enumerate(TABLE):
                ends.append(self.announce(self.taker, field, version, self.taker.mac(piece, version)))
            other.join()
            self.giver, self.taker = self.taker, self.giver
            COUNTS["tables handed over"] += 1
            time.sleep(self.draw.choice([0, 0, 0.1, 0.7]))

    def flood(self):
        last = []
        while self.busy:
            version = next(self.serial)
            for field in NOISE:
                self.announce(self.noisy, field, version)
            last = [marker(version), *last[:1]]
            for field in last:
                version = next(self.serial)
                background(self.time_marker, ((3, version), field), self.announce(self.noisy, field, version))

    def time_marker(self, tag, end):
        wait_for(lambda: self.noisy.saved() >= end, 60)
        self.markers[tag] = now()

    def change_one(self):
        while self.busy:
            began, version = now(), next(self.serial)
            self.announce(self.quiet, SMALL, version)
            wait_for(lambda it=version: (4, it) in self.timer.first_seen, 31)
            self.waits.append(now() - began)
            time.sleep(0.05)

    def connect(self, judges=True):
        while True:
            try:
                return Router(f"198.19.200.{next(self.serial) % 240 + 10}", judges)
            except OSError as error:
                say(error)
                time.sleep(0.1)

    def join(self, wait=True):
        time.sleep(wait * self.draw.uniform(1, 4))
        owed = b"".join(TABLE + [field for _, field in list(self.markers)])
        self.joiners.append(joiner := self.connect())
        joiner.owed, joiner.refused = set(array.array("I", owed)), None if wait else self.refused

    def leave(self):
        """A peer has the best path to a prefix of each piece, and closes its session."""
        leaver, version, field = self.connect(False), next(self.serial), b"".join(it[4:8] for it in TABLE[:900])
        held = lambda: sum(self.client.held.get(it) == (leaver.id[3], version) for it in array.array("I", field))
        leaver.write(leaver.offer(field, version, 300))
        wait_for(lambda: held() == len(field) // 4, 30)
        time.sleep(0.5)
        leaver.hang_up()
        wait_for(lambda: time.sleep(0.02) or not held(), 40)
        self.dead_for = now() - leaver.ended_at

    def strike(self, fault):
        node = self.draw.choice([self.leader, self.draw.randrange(NODES)])
        other = (node + 1) % NODES
        if fault.startswith("apply"):
            third = next(self.serial) % 256
            self.refused = array.array("I", bytes([24, 64, 0, third]))[0]
            REFUSED.add(self.refused)
            file = edited(self.lab, lambda it: it.replace("9.0.0.0/24", f"64.0.{third}.0/24"))
            done = cli(self.lab, other, "config", "apply", "--force", file)
            assert not done.returncode, done.stderr
            self.join(wait=False)
            time.sleep(self.draw.uniform(0, 0.5))
        if fault == "lag":
            self.lab.fault("delay", 30, node, "port=nodes", f"with={other}")
        elif fault not in ("none", "apply"):
            self.lab.fault({"blip": "pause", "apply-kill": "kill"}.get(fault, fault), node)
        time.sleep({"blip": 0.08, "lag": 4}.get(fault, 2))
        if fault in ("lag", "partition"):
            self.lab.fault("heal")
        elif fault not in ("none", "apply"):
            self.lab.fault("restart" if "kill" in fault else "resume", node)

    def play(self, fault):
        assert settle(self.lab)
        if ZONES:
            self.lab.fault("delay", 10, "all", "with=other-zones")
        self.leader, self.busy, began = number(cluster(self.lab)["leader"]), True, now()
        is_noisy = self.draw.random() < float(ENV("NOISY", "0.5"))
        jobs = [background(it) for it in [self.hand_over, self.change_one, self.join, self.leave] + [self.flood] * is_noisy]
        time.sleep(self.draw.uniform(1, 4.5))
        self.strike(fault)
        time.sleep(max(0, began + SECONDS - now()))
        self.busy = False
        for it in jobs:
            it.join()
        quiet, due, judges = now(), {}, [self.watcher, self.client, *self.joiners]
        for field in [*self.due, SMALL]:
            due.update(dict.fromkeys(array.array("I", field), self.due[field]))
        due.pop(self.refused, None)
        homes = [{struct.pack("!HHI", 0, 65000, self.giver.id[3])}] * PIECES
        if not wait_for(lambda: time.sleep(0.2) or all(it.held == due and list(it.macs.values()) == homes and it.ends_of_rib for it in judges), 30):
            COMPLAINTS[f"P3: {[len(it.held.items() ^ due.items()) for it in judges]} routes differ"] += 1
        for it in self.joiners:
            if not wait_for(lambda it=it: it.at_end_of_rib, 5) or it.owed - it.at_end_of_rib:
                COMPLAINTS["End-of-RIB came before a route that was saved before the session began"] += len(it.owed - (it.at_end_of_rib or set()))
            if it.refused in it.floors[3]:
                COMPLAINTS["a first table followed an older import policy"] += 1
        # A marker's first version may be skipped.
        final = {field: (tag, at) for (tag, field), at in sorted(self.markers.items())}
        marked = [self.timer.first_seen.get(tag, now()) - at for tag, at in final.values()]
        if max(marked + self.waits) > 30:
            COMPLAINTS["a saved route waited for over 30 s"] += 1
        COMPLAINTS.update(f"P1: {it.address}: {it.ended}" for it in judges + self.sources if it.ended)
        say(f"{fault}: right after {now() - quiet:.1f} s; {len(self.waits)} small changes, median {sorted(self.waits)[len(self.waits) // 2]:.2f} s,",
            f"worst {max(self.waits):.2f} s; {len(marked)} markers, worst {max(marked, default=0):.1f} s;",
            f"End-of-RIB after {max(it.table_took for it in self.joiners):.1f} s; dead routes stayed {self.dead_for:.1f} s;", dict(COUNTS), dict(COMPLAINTS))
        for it in self.joiners:
            it.hang_up()
        self.markers, self.waits, self.joiners = {}, [], []


def check(lab):
    sys.setswitchinterval(0.001)
    world = World(lab)
    for fault in FAULTS:
        world.play(fault)
        if COMPLAINTS and not ENV("GO_ON"):
            break
    say(len(lab.depositions()), "times a node was taken out")
    return [f"{what} ({count} times)" for what, count in COMPLAINTS.items()] + lab.log("panic")[:3]


if __name__ == "__main__":
    text = config('families = ["ipv4", "evpn"]\nimport = "in"', rest=POLICY)
    run_lab(check, text, NODES, ["--zones", ZONES, "--threads", ENV("THREADS", "2")], seconds=60 + (SECONDS + 45) * len(FAULTS))
