#!/usr/bin/env python3
"""Holds docs/bfd.md against the wire, with a BFD speaker of its own: `bfd_promises.py ROW`. Each row is a function below.

NODES, RACKS and DOORS go to `stratus-lab up`."""

import os
import pathlib
import random
import socket
import struct
import sys
import time

from common import SERVICE, STRATUS, background, wait_for
from speakers import (
    SERVICE6,
    V4,
    Speaker,
    both_versions,
    freeze,
    route,
    run_lab,
    say,
    settle,
    threads_of,
)

ADMIN_DOWN, DOWN, INIT, UP = range(4)
POLL, FINAL, C_BIT, PORT = 0x20, 0x10, 0x08, 4784
NODES = int(os.environ.get("NODES", "3"))
found = []


class Router:
    """A peer with one route and multihop BFD, over IPv6 if its number is even."""

    def __init__(self, n, c_bit=False, restart=None, answers=True):
        self.address, self.service = (f"198.19.0.{n}", SERVICE) if n % 2 else (f"2001:db8:1::{n}", SERVICE6)
        self.key, self.flags, self.restart, self.answers = route(V4, f"16.{n}.0.0/16"), C_BIT * c_bit, restart, answers
        self.state, self.ours, self.theirs, self.interval, self.downs = DOWN, random.getrandbits(31) + 1, 0, 0.1, []
        self.socket = socket.socket(socket.AF_INET if n % 2 else socket.AF_INET6, socket.SOCK_DGRAM)
        self.socket.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        self.socket.bind((self.address, PORT))
        self.socket.settimeout(0.01)
        background(self.speak)
        self.connect()

    def connect(self):
        self.bgp = Speaker(self.address, [V4], hold=30, restart=self.restart)
        self.bgp.send(self.bgp.announcement([self.key]))
        self.bgp.end_of_rib(V4)

    def send(self, flags):
        words = (0x20, self.state << 6 | flags, 3, 24, self.ours, self.theirs, int(self.interval * 1e6), 100_000, 0)
        if self.answers:
            try:
                self.socket.sendto(struct.pack("!4B5I", *words), (self.service, PORT))
            except OSError as error:
                say(error)

    def fall(self, why):
        self.downs += [why] * (self.state == UP)
        self.state = DOWN

    def speak(self):
        due, deadline = 0, None
        while True:
            began = time.monotonic()
            try:
                _, flags, multiplier, _, theirs, ours, interval, _, _ = struct.unpack("!4B5I", self.socket.recv(24))
                if ours in (0, self.ours):
                    self.theirs, deadline = theirs, time.monotonic() + multiplier * interval / 1e6
                    self.hear(flags)
            except TimeoutError:
                if deadline and began > deadline and self.state > DOWN:
                    self.fall("silence")
                    self.theirs = 0
            if began > due:
                if due and began > due + 0.15:
                    say(f"this script is starved: {self.address} sends {began - due:.2f} s late")
                due = began + 0.75 * (0.1 if self.flags & POLL else self.interval)
                self.send(self.flags)

    def hear(self, flags):
        states = (self.state, flags >> 6)
        if states == (DOWN, DOWN):
            self.state = INIT
        elif states in [(DOWN, INIT), (INIT, INIT), (INIT, UP)]:
            self.state = UP
        elif states in [(UP, DOWN), (UP, ADMIN_DOWN), (INIT, ADMIN_DOWN)]:
            self.fall(f"state {states[1]}")
        if flags & FINAL:
            self.flags &= ~POLL
        if flags & POLL:
            self.send(self.flags & ~POLL | FINAL)


def complain(text):
    found.append(text)
    say(text)


def come_up(routers, when):
    if not wait_for(lambda: all(it.state == UP for it in routers), 10):
        complain(f"{when}, BFD does not come up: {[it.state for it in routers]}")
    time.sleep(1.5)
    for it in routers:
        it.downs.clear()


def last(routers, watcher, when):
    if bad := [(it.address, it.bgp.ended, it.downs) for it in routers if it.bgp.ended or it.downs or it.key not in watcher.table]:
        complain(f"{when}, {len(bad)} of {len(routers)} live peers suffer: {bad[:3]}")


def die(routers, watcher, when, seconds=1):
    began = time.monotonic()
    for it in routers:
        it.answers = False
    if wait_for(lambda: not any(it.key in watcher.table for it in routers), seconds):
        say(f"{when}, the routes went after {time.monotonic() - began:.2f} s")
    else:
        complain(f"{when}, dead peers keep their routes: {[it.address for it in routers if it.key in watcher.table]}")


def kill_each(lab):
    for node in range(NODES * (NODES > 2)):
        lab.fault("kill", node)
        time.sleep(1)
        lab.fault("restart", node)
        assert settle(lab)
    time.sleep(4)


def change(lab, new):
    file, text = pathlib.Path(lab.files, "changed.toml"), pathlib.Path(lab.files, "stratus.toml").read_text()
    assert "enabled = true" in text
    file.write_text(text.replace("enabled = true", new))
    lab.on(0, STRATUS, "config", "apply", "--force", str(file)).check_returncode()


def states(lab, watcher):
    """Peers reach unusual states, every node dies in turn, and then they do."""
    slow, shut, again, flapped, plain = ([Router(10 * kind + n) for n in range(1, 5)] for kind in range(5))
    mute = [Router(n, answers=False) for n in (61, 62)]
    come_up(slow + shut + again + flapped + plain, "at first")
    for it in slow:
        it.flags, it.interval = POLL, 3
    for it in shut + again:
        it.state = ADMIN_DOWN
    for it in flapped:
        it.bgp.hang_up(True)
    time.sleep(0.5)
    for it in shut:
        it.answers = False
    for it in again:
        it.state, it.ours, it.theirs = DOWN, it.ours + 1, 0
    for it in flapped:
        it.connect()
    come_up(again + flapped, "for a second time")
    come_up(again + flapped, "for a second time")
    everyone = slow + shut + again + flapped + plain + mute
    last(everyone, watcher, "before the deaths")
    kill_each(lab)
    last(everyone, watcher, "after the deaths")
    for it in mute + shut:
        it.answers, it.state = True, DOWN
    come_up(mute + shut, "late")
    die(again + flapped + plain + mute + shut, watcher, "after the deaths")
    die(slow, watcher, "at 3 s x 3", 10)


def graceful(lab, watcher):
    """The table under "With graceful restart", across deaths."""
    kept = [Router(n, restart=120) for n in range(1, 5)]
    gone, early, late = ([Router(10 * kind + n, True, 120) for n in range(1, 5)] for kind in (1, 2, 3))
    come_up(kept + gone + early + late, "at first")
    for it in kept:
        it.answers = False
    for it in early + late:
        it.bgp.hang_up(True)
    die(gone, watcher, "with the C bit")
    time.sleep(2)
    die(early, watcher, "with the C bit, in a restart")
    kill_each(lab)
    say("without the C bit, they were sent", {it.bgp.notification for it in kept})
    if not all(it.bgp.ended and it.key in watcher.table for it in kept + late) or any(it.downs for it in late):
        complain(f"restarts go wrong: {[(it.bgp.ended, it.key in watcher.table, it.downs) for it in kept + late]}")
    die(late[:2], watcher, "with the C bit, in a restart, after deaths")
    for it in kept + late[2:]:
        it.answers = True
        it.connect()
    come_up(kept, "after a restart")
    time.sleep(5)
    last(kept + late[2:], watcher, "after a restart")
    die(late[2:], watcher, "after a restart")


def together(lab, watcher):
    """Peers die at the same moment as a node, some just after their BFD has come up."""
    for node in range(NODES):
        old = [Router(20 * node + n) for n in range(1, 7)]
        come_up(old, "at first")
        lab.fault("kill", node)
        die(old, watcher, f"with node {node}", 4)
        lab.fault("restart", node)
        assert settle(lab)


def keys(lab, watcher):
    """No change of the keys ends a session."""
    old = [Router(n) for n in range(1, 9)]
    come_up(old, "at first")
    for new in ("receive_ms = 900", "transmit_ms = 3000", "multiplier = 200", "enabled = false"):
        change(lab, new)
        time.sleep(1.5)
    new = [Router(n) for n in range(11, 15)]
    for it in old[:2]:
        it.answers = False
    kill_each(lab)
    for it in old[:2]:
        it.downs.clear()
    last(old + new, watcher, "with BFD off")
    change(lab, "enabled = true")
    come_up(new, "once it is turned on")
    last(old + new, watcher, "with BFD on again")
    die(old[2:] + new, watcher, "with BFD on again")


def frozen(lab, watcher):
    """Each kind of thread stands still for 6 s, on each node."""
    routers = [Router(n) for n in range(1, 13)]
    come_up(routers, "at first")
    for node in range(NODES):
        threads = {name.rstrip("-0123456789"): tid for tid, name in threads_of(lab.pids()[node]).items()}
        say(*threads)
        for name in sys.argv[2:]:
            thaw = freeze(threads[name])
            time.sleep(6)
            thaw()
            assert settle(lab)
            last(routers, watcher, f"with {name} frozen on node {node}")
            if found:
                return
    time.sleep(4)
    die(routers, watcher, "afterwards")


def faults(lab, watcher):
    """Faults of all nodes that are shorter than the peers' wait, and slight or partial ones of one."""
    routers = [Router(n) for n in range(1, 13)]
    come_up(routers, "at first")
    for fault, seconds, undo in [
        ("pause all", 0.4, "resume all"),
        ("pause all", 1.5, "resume all"),
        ("cut-peer-link all", 0.4, "heal"),
        ("cut-peer-link all", 1.5, "heal"),
        ("cut-peer-link door", 6, "heal"),
        ("lose 30 door port=peers way=in", 6, "heal"),
        ("delay 400 door port=peers way=in", 4, "heal"),
        ("delay 400 door port=nodes", 4, "heal"),
        ("cut-one-way 0 1", 6, "heal"),
        ("cut 1 2", 6, "heal"),
    ]:
        lab.fault(*fault.split())
        time.sleep(seconds)
        lab.fault(*undo.split())
        assert settle(lab)
        time.sleep(3)
        say(fault)
        last(routers, watcher, f"after `{fault}` for {seconds} s")
        if found:
            return
    die(routers, watcher, "afterwards", 3)


def bounces(lab, watcher):
    """Bug 2740, with RACKS: all nodes pause for just long enough to lose their uplinks, whose routers are 20 ms away."""
    routers = [Router(n) for n in range(1, 13)]
    lab.fault("delay", 20, "all", "port=peers", "way=out")
    come_up(routers, "at first")
    for _ in range(6):
        lab.fault("pause", "all")
        time.sleep(0.4)
        lab.fault("resume", "all")
        assert settle(lab)
        time.sleep(3)
        last(routers, watcher, "after all uplinks came back")
        if found:
            return


def delayed(lab, watcher):
    """What the peers send to one node suddenly takes so many ms longer, at each node in turn: `delayed MS`."""
    routers = [Router(n) for n in range(1, 13)]
    come_up(routers, "at first")
    for node in range(NODES):
        lab.fault("delay", sys.argv[2], node, "port=peers", "way=in")
        time.sleep(6)
        last(routers, watcher, f"while node {node} hears late")
        lab.fault("heal")
        if found:
            return
        time.sleep(4)


def blackout(lab, _):
    """All nodes are lost for less than the hold time, and BFD notices: `blackout pause|cut-peer-link|kill SECONDS`.
    A client with graceful restart returns first, and must get no End-of-RIB without the source's route."""
    source, client = Router(1), Router(3, restart=120)
    come_up([source, client], "at first")
    lab.fault(sys.argv[2], "all")
    undo = {"pause": ("resume", "all"), "kill": ("restart", "all"), "cut-peer-link": ("heal",)}[sys.argv[2]]
    mender = background(lambda: time.sleep(float(sys.argv[3])) or lab.fault(*undo))
    if not wait_for(lambda: source.downs and client.downs, 8):
        say("BFD has outlasted it")
        return
    source.bgp.hang_up(True)
    client.bgp.hang_up(True)
    mender.join()
    time.sleep(8)
    client.connect()
    if wait_for(lambda: client.bgp.ends_of_rib, 4) and source.key not in client.bgp.table:
        complain("the client got End-of-RIB, and so dropped the route of a known peer that had yet to return")
    source.connect()
    if not wait_for(lambda: client.bgp.ends_of_rib and source.key in client.bgp.table, 10):
        complain("the client gets no table")


def check(lab):
    assert NODES < 3 or settle(lab)
    row = {it.__name__: it for it in (states, graceful, together, keys, frozen, faults, bounces, delayed, blackout)}[sys.argv[1]]
    row(lab, Speaker("198.19.9.1", [V4], hold=30))
    return found + lab.log("panic")[:3]


TEXT = both_versions("graceful_restart = true\nbfd.enabled = true", hold=30)
run_lab(check, TEXT, NODES, ["--racks", os.environ.get("RACKS", "0"), "--doors", os.environ.get("DOORS", "0")], 240)
