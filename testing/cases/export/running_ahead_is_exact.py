#!/usr/bin/env python3
"""running_ahead_is_exact.py SEED [ROUNDS]: clients stay a table behind under a trickle of changes, which run ahead of their backlogs.

The workload, the faults, the settings and the judge are those of output_is_exact.py. But nearly all routes are IPv4, the table takes
a client about a minute, and the changes are few. Each later round begins with a source that flaps, so that whole tables differ.
The count `ahead` is of changes that came within 3 s to clients in the first half of their first table. It falls on busy cores.
READ (bytes a second) is the fastest that a slow client reads. BUDGET (MiB) makes nodes short of memory, and lists short."""

import os
import random
import struct
import time

for name, value in {"BLOCKS": 14000, "SIZE": 1, "PAD": 600, "RATE": 100, "CROWDED": 0, "LATE": 0, "CLIENTS": 8, "PACE": 12}.items():
    os.environ.setdefault(name, str(value))
os.environ["WITHOUT"] = os.environ.get("WITHOUT", "") + ",flap"

import output_is_exact as exact
from output_is_exact import COUNTS, ENV, KEYS, SIZE, now
from speakers import V4, route, run_lab

READ = int(ENV("READ", 120_000))
for n in range(exact.BLOCKS):
    if n % 16 != 1:
        KEYS[n] = [route(V4, f"{16 + n % 3}.{n % 251}.{n // 251}.{i}/32") for i in range(SIZE)]
exact.BLOCK_OF = {key: n for n, keys in enumerate(KEYS) for key in keys}
FIRST_CALM_S, CALM_S = 22, 5
SENT_AT: dict[int, float] = {}


class Client(exact.Client):
    def __init__(self, address: str, habit: str = "prompt") -> None:
        self.pace = random.Random(address).randrange(READ // 2, READ)
        self.is_slow = habit != "prompt"
        super().__init__(address, habit)

    def _read(self) -> None:
        self.rate, self.seen = self.pace * self.is_slow, Client._seen
        super()._read()

    def _seen(self, key: tuple, path_id: int, found: dict | None) -> None:
        if found and key[0] == V4 and V4 not in self.whole and len(self.table) < SIZE * len(KEYS) // 2:
            COUNTS["ahead"] += now() - SENT_AT.get(struct.unpack("!III", found[32])[2], 0) < 3
        super()._seen(key, path_id, found)

    def lag(self, draw: random.Random) -> None:
        self.reads = draw.random() >= {"fitful": 0.2, "stalled": 0.6}.get(self.habit, 0)
        self.rate = self.pace * self.is_slow


class World(exact.World):
    rounds = 0

    def announce(self, index: int, block: int, draw: random.Random) -> bytes:
        sent = super().announce(index, block, draw)
        if self.busy:
            SENT_AT.setdefault(self.version, now())
        return sent

    def fail(self, node: int, draw: random.Random) -> None:
        # A first table is overtaken only once its owner has served it for 15 s, and no table is calm while a node joins.
        time.sleep((CALM_S if COUNTS["faults"] else FIRST_CALM_S) * self.busy)
        super().fail(node, draw)

    def play(self, draw: random.Random) -> None:
        if self.rounds:
            for client in self.clients:
                client.lag(draw)
            self.flap(0, draw)
        self.rounds += 1
        super().play(draw)


def render(rules: dict, plain=exact.render) -> str:
    return plain(rules) + f"[memory]\nbudget_mib = {ENV('BUDGET')}\n" * ("BUDGET" in os.environ)


exact.Client, exact.World, exact.render = Client, World, render
run_lab(exact.check, render(exact.FIRST), exact.NODES, ["--threads", exact.THREADS], seconds=150 + 150 * exact.ROUNDS)
