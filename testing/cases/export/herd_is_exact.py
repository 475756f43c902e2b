#!/usr/bin/env python3
"""herd_is_exact.py SEED [ROUNDS]: output_is_exact.py, with clients that stop reading one after the other and read on together.

Each node then has dozens of views of a page, which it merges (bug 670). A node fails about when they read on."""

import os
import threading
import time

for name, value in {"CLIENTS": 60, "HERD": 1, "NODES": 3, "BLOCKS": 1500, "SIZE": 1, "PAD": 1500, "RATE": 600}.items():
    os.environ.setdefault(name, str(value))

import output_is_exact as exact

WAKING = threading.Event()


class Herd(exact.World):
    def lag(self, draw):
        while self.busy:
            for it in draw.sample(self.clients, len(self.clients)):
                it.reads = False
                time.sleep(0.02)
            time.sleep(draw.choice([2, 5]))
            WAKING.set()
            time.sleep(0.2)
            for it in self.clients:
                it.reads, it.rate = True, 0
            WAKING.clear()
            time.sleep(draw.choice([1, 4]))

    def fail(self, node, draw):
        WAKING.wait(12 * self.busy)
        time.sleep(draw.uniform(0, 1))
        super().fail(node, draw)


exact.World = Herd
exact.run_lab(exact.check, exact.render(exact.FIRST), exact.NODES, ["--threads", exact.THREADS], seconds=150 + 150 * exact.ROUNDS)
