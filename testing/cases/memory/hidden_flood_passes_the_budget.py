#!/usr/bin/env python3
"""Four feeds change 60,000 IPv4 and 60,000 IPv6 routes with NO_ADVERTISE as fast as they are taken. Three nodes have 256 MiB each, and are 10 ms apart (DELAY).
470 clients connect within some 30 s, and read about 30 KB/s (RATE). No node fails, but one has been drained. DRAIN=0 leaves that out.

No node may take more than its budget. CONTROL=1 floods the same routes without NO_ADVERTISE."""

from operating import *

CLIENTS, RATE, BUDGET = int(ENV("CLIENTS", 470)), float(ENV("RATE", 30_000)), 256
FOUR = many(int(ENV("ROUTES", 60_000)))
SIX = [(V6, bytes([48, 0x24, 0]) + bits[1:] + b"\0") for _, bits in FOUR]
HIDE = tag(1) if CONTROL else attribute(0xC0, 8, struct.pack("!I", 0xFFFFFF02))


class Client(Speaker):
    def _take(self, body):
        time.sleep(len(body) / RATE * random.Random(self.address).uniform(0.5, 1.5))


def flood(feed, keys):
    med = lambda turn: attribute(0x80, 4, struct.pack("!I", turn))
    data = b"".join(feed.announcement(keys[n : n + 500], med(turn) + HIDE) for turn in range(7) for n in range(0, len(keys), 500))
    while feed.send(data):
        pass


def check(lab):
    def call(first):
        for n in range(first, CLIENTS, 10):
            time.sleep(0.3)
            clients.append(Client(f"198.19.{1 + n // 250}.{1 + n % 250}", hold=60, patience=20, buffer=32 << 10))

    lab.fault("delay", ENV("DELAY", 10), "all", "port=nodes")
    ENV("DRAIN") == "0" or cli(lab, "node", "drain", "n2").check_returncode()
    feeds, clients, pids = [Client(f"198.19.0.{1 + n}", hold=60) for n in range(4)], [], lab.pids()
    lab.pids = lambda: pids
    for it, keys in zip(feeds, (FOUR[::2], SIX[::2], FOUR[1::2], SIX[1::2])):
        background(flood, it, keys)
    time.sleep(4)
    for first in range(10):
        background(call, first)
    for _ in range(11):
        time.sleep(5)
        say(f"{len(clients)} clients, {sum(bool(it.ended) for it in clients + feeds)} sessions ended, MiB {lab.memory_mib()}")
    peak = lab.memory_mib("VmHWM")
    say("peak MiB:", peak, "held down:", len(lab.log("held down")), "taken out:", len(lab.depositions()))
    return [f"nodes took {peak} MiB of a budget of {BUDGET}"] * (max(peak) > BUDGET)


run_lab(check, config(rest=f"[memory]\nbudget_mib = {BUDGET}\n").replace(f"hold_time = {HOLD_S}", "hold_time = 60"), seconds=120)
