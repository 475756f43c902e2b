#!/usr/bin/env python3
"""far_flaps_keep_promises.py SEED [STEP...]: routes flap without rest, in three zones that are 20 ms apart.

A node is restarted behind the delay first, as nodes go by the shortest round trip that a link has ever had. NEAR=1 leaves that out.
Plain, ADD-PATH, slow, outside and joining clients must see no step back, gap, hidden path or wrong table. A withdrawal behind a hidden
backup that flaps is timed, and must get through while the flapping goes on.

STEP is calm, or with a burst of other routes: burst, kill, pause, drain or upgrade. SPOIL=1 withdraws too early, to show that gaps are seen."""

import os
import pathlib
import random
import re
import struct
import subprocess
import sys
import threading
import time
from collections import Counter

from common import (
    HOLD_S,
    LAB,
    OUR_AS,
    STRATUS,
    Lab,
    attribute,
    background,
    config,
    wait_for,
)
from machines import with_id
from speakers import V4, V6, Speaker, cluster, number, route, run_lab, say, settle

ENV, now = os.environ.get, time.monotonic
SEED, STEPS = int(sys.argv[1]), sys.argv[2:] or ["calm", "burst", "kill"]
NODES, BUDGET_MIB, MOST_S = int(ENV("NODES", 3)), 512, 30
NO_EXPORT = attribute(0xC0, 8, b"\xff\xff\xff\x01")
# Always has a path; is hidden at times; changes hands above a hidden backup; is withdrawn above one.
COVERED, VEILED, HANDED, TIMED = ([route(V4, f"{60 + kind}.{i}.0.0/24") for i in range(6)] for kind in range(4))
BULK = [route(V6, f"2400:{i % 251:x}:{i // 251:x}::/48") for i in range(20_000)]
Key = tuple[tuple[int, int], bytes]


class World:
    def __init__(self, lab: Lab) -> None:
        self.lab, self.draw, self.faults, self.counts = lab, random.Random(SEED), Counter(), Counter()
        self.versions, self.floors, self.api, self.busy = iter(range(1, 1 << 31)), {}, [], False
        # The first that has a path wins.
        self.sources = [Speaker(f"198.19.0.{n + 1}", [V4], hold=30) for n in range(4)]
        self.held = [{} for _ in self.sources]
        self.feed = Speaker("198.19.0.9", [V6], hold=30)
        for it in *self.sources, self.feed:
            it._take = lambda body: None
        for key in COVERED + VEILED:
            self.change(2, key)
        for key in HANDED:
            self.change(0, key)
        self.giver, self.outside = 0, self.listener("198.18.1.3")
        self.slow = Speaker("198.19.1.9", [V4, V6], hold=30, seen=self.seen, buffer=16384)
        self.listeners = [self.outside, self.slow, self.listener("198.19.1.1"), self.listener("198.19.1.2", 1), self.listener("198.18.1.4", 1)]

    def listener(self, address: str, add_path: int = 0) -> Speaker:
        return Speaker(address, [V4], hold=30, seen=self.seen, add_path=add_path)

    def change(self, index: int, key: Key, is_up: bool = True, is_hidden: bool = False) -> None:
        source = self.sources[index]
        if not is_up:
            self.held[index].pop(key, None)
            source.send(source.withdrawal([key]))
            return
        version = next(self.versions)
        self.held[index][key] = version, is_hidden
        tag = attribute(0xC0, 32, struct.pack("!III", 65000, index, version))
        source.send(source.announcement([key], NO_EXPORT * is_hidden + tag, 1 + index))

    def seen(self, peer: Speaker, key: Key, path_id: int, found: dict | None) -> None:
        if key[0] != V4:
            return
        self.counts["changes seen"] += 1
        had = peer.table.get(key, {})
        if not found:
            self.faults[f"{peer.address} lost what it lacked"] += path_id not in had
            self.faults[f"P2: {peer.address} had a gap"] += list(had) == [path_id] and key in COVERED + HANDED
            return
        _, index, version = struct.unpack("!III", found[32])
        self.faults[f"P4: {peer.address} stepped back"] += version < self.floors.get((peer.address, key, index), 0)
        self.faults[f"{peer.address} got a repeat"] += had.get(path_id) == found
        self.faults[f"{peer.address} got a hidden path"] += 8 in found and peer.asn != OUR_AS
        self.floors[peer.address, key, index] = version

    def flap(self, draw: random.Random) -> None:
        while self.busy:
            self.change(draw.randrange(2), draw.choice(COVERED), draw.random() < 0.7)
            self.change(0, draw.choice(VEILED), draw.random() < 0.9, draw.random() < 0.6)
            time.sleep(0.001)

    def flap_backups(self) -> None:
        while self.busy:
            for key in TIMED + HANDED[:3]:
                self.change(3, key, is_hidden=True)
            time.sleep(0.004)

    def hand_over(self) -> None:
        while self.busy:
            giver, taker = self.giver, 1 - self.giver
            for key in HANDED * bool(ENV("SPOIL")):
                self.change(giver, key, False)
                time.sleep(1.5)
            for key in HANDED:
                self.change(taker, key)
            # Its other routes must wait, or its queue would never be empty.
            with self.sources[taker].lock:
                self.faults["a source was not acknowledged"] += not wait_for(self.sources[taker].acknowledged, MOST_S)
            for key in HANDED:
                self.change(giver, key, False)
            self.giver = taker
            self.counts["hand-overs"] += 1
            time.sleep(0.2)

    def burst(self) -> None:
        while self.busy:
            for at in range(0, len(BULK), 200):
                if self.busy:
                    tag = attribute(0xC0, 32, struct.pack("!III", 65000, 9, next(self.versions)))
                    self.feed.send(self.feed.announcement(BULK[at : at + 200], tag))
                    self.bulk.update(dict.fromkeys(BULK[at : at + 200], tag[3:]))
                    time.sleep(0.02)

    def time_withdrawal(self) -> float:
        count = lambda: sum(key in self.outside.table for key in TIMED)
        for key in TIMED:
            self.change(2, key)
        self.faults["an announcement did not arrive"] += not wait_for(lambda: count() == len(TIMED), MOST_S)
        time.sleep(self.draw.random())
        for key in TIMED:
            self.change(2, key, False)
        began = now()
        self.faults["a withdrawn route was kept alive"] += not wait_for(lambda: not count(), MOST_S)
        return round(now() - began, 1)

    def upgrade(self) -> None:
        lab, old = self.lab, f"{self.lab.files}/stratus.toml"
        new, text = f"{lab.files}/new.toml", with_id(pathlib.Path(old).read_text(), None)
        text = re.sub(r"^api = .*\n", "", text, flags=re.MULTILINE).replace(':7179"', ':7279"\napi = "127.0.0.1:7280"')
        with open(new, "w") as file:
            file.write(text)
        place = lambda n: ["--config", new, "--node", f"n{n}", "--data-dir", f"{lab.files}/new{n}"]
        assert not (done := lab.on(0, STRATUS, "cluster", "create", "--shadow", *place(0))).returncode, done
        for n in range(NODES):
            words = ["setpriv", "--pdeathsig", "KILL", LAB, "exec", "--node", str(n), "--", STRATUS, "run", *place(n), "--threads", "1"]
            with open(f"{lab.files}/new{n}.log", "a") as log:
                subprocess.Popen(words, stdout=log, stderr=log)
        assert not (done := lab.on(0, STRATUS, "--api", "127.0.0.1:7280", "wait", "--redundant", "--timeout", "30s")).returncode, done
        done = lab.on(0, STRATUS, "upgrade", "run", "--node", "n0", "--from", old, "--to", new)
        say(" | ".join((done.stdout + done.stderr).splitlines())[-600:])
        self.faults["the upgrade failed"] += bool(done.returncode)

    def strike(self, step: str) -> None:
        time.sleep(self.draw.uniform(3, 6))
        if step == "upgrade":
            self.upgrade()
        elif step in ("kill", "pause", "drain"):
            node = self.draw.choice([number(cluster(self.lab)["leader"]), self.draw.randrange(NODES)])
            self.lab.fault(step, node)
            time.sleep(3)
            self.lab.fault({"kill": "restart", "pause": "resume", "drain": "undrain"}[step], node)

    def is_right(self, peer: Speaker) -> bool:
        for key in COVERED + VEILED + HANDED + TIMED:
            best = [(i, *held[key]) for i, held in enumerate(self.held) if key in held][: 2 if peer.add_path else 1]
            due = [(i, version) for i, version, is_hidden in best if not is_hidden or peer.asn == OUR_AS]
            if sorted(struct.unpack("!III", it[32])[1:] for it in list(peer.table.get(key, {}).values())) != due:
                return False
        return peer is not self.slow or all(peer.table.get(key, {}).get(0, {}).get(32) == tag for key, tag in self.bulk.items())

    def play(self, step: str) -> None:
        self.busy, self.slow.rate, self.bulk, times = True, 20_000, {}, []
        jobs = [background(self.flap, random.Random(self.draw.random())), background(self.flap_backups), background(self.hand_over)]
        jobs += [background(self.burst)] if step != "calm" else []
        # The nodes of an upgrade live as long as the thread that started them.
        struck = threading.Event()
        background(lambda: (self.strike(step), struck.set(), time.sleep(3600)))
        began = now()
        while now() < began + 12 or not struck.is_set() and now() < began + 120:
            times.append(self.time_withdrawal())
        self.listeners.append(joiner := self.listener(f"198.19.2.{len(self.listeners)}", len(self.listeners) % 2))
        self.faults["no End-of-RIB in mid-flap"] += not wait_for(lambda: joiner.ends_of_rib, MOST_S)
        self.faults["End-of-RIB came early"] += not all(key in joiner.table for key in COVERED + HANDED)
        self.faults["the fault did not end"] += not struck.is_set()
        self.busy, self.slow.rate = False, 0
        for it in jobs:
            it.join()
        wait_for(lambda: time.sleep(0.1) or all(map(self.is_right, self.listeners)), 30)
        self.faults.update(f"P3: {it.address}" for it in self.listeners if not self.is_right(it))
        self.faults.update(f"P1: {it.address}: {it.ended}" for it in [*self.listeners, *self.sources, self.feed] if it.ended)
        peaks = self.lab.memory_mib("VmHWM")
        self.faults["a node passed its budget"] += max(peaks) > BUDGET_MIB
        say(f"{step}: withdrawn after {times} s; peak MiB {peaks}", dict(self.counts), dict(+self.faults))


def check(lab: Lab) -> list[str]:
    sys.setswitchinterval(0.001)
    lab.fault("delay", 10, "all", "port=nodes", "with=other-zones")
    if not ENV("NEAR"):
        lab.fault("crash", 0)
        lab.fault("restart", 0)
    assert settle(lab)
    world = World(lab)
    for step in STEPS:
        assert settle(lab)
        world.play(step)
    say(len(lab.depositions()), "times a node was taken out")
    return [f"{what} ({count} times)" for what, count in (+world.faults).items()] + lab.log("panic")[:3]


ADD_PATH = "add_path = { send = 2 }\n"
TEXT = config(ADD_PATH, ADD_PATH + 'export = "any"', f"[memory]\nbudget_mib = {BUDGET_MIB}\n").replace(f"hold_time = {HOLD_S}", "hold_time = 30")
run_lab(check, TEXT, NODES, ["--zones", 3, "--threads", 1], seconds=120 + 60 * len(STEPS))
