#!/usr/bin/env python3
"""facts_keep_promises.py SEED [FAULT...]: ROAs and the IGP move best paths during floods, one round for each fault.

Four sources stand in a ring. ROAs allow one of them for half of the prefixes, and the IGP chooses one for the rest. In a round
each choice moves on, up to three times. So no prefix may be withdrawn, or return to an earlier source, version or policy.
Meanwhile sources flood and restart, the policy changes, a cache breaks off its answers, producers restart, and a client joins.

FAULT is none, kill, crash, pause, blip, partition, drain or cold. In the last all nodes die, and the caches or the producers
return late: clients with graceful restart must then get nothing but what they had.
With an odd seed the clients have a location of their own. SPOIL=gap and SPOIL=back show that the judge sees those."""

import array
import collections
import ctypes
import itertools
import os
import random
import socket
import struct
import sys
import threading
import time

from common import attribute, background, config, update, wait_for
from operating import cli, edited, said
from speakers import V4, V6, Speaker, cluster, number, run_lab, say, settle

ENV, now, LINK_STATE, RING = os.environ.get, time.monotonic, (16388, 71), 4
SEED, FAULTS = int(sys.argv[1]), sys.argv[2:] or ["kill", "partition", "cold"]
BLOCKS, NODES, ZONES = int(ENV("BLOCKS", "400")), int(ENV("NODES", "3")), int(ENV("ZONES", "0"))
REMEDIES = {"kill": "restart", "crash": "restart", "pause": "resume", "blip": "resume", "partition": "heal", "drain": "undrain"}
COMPLAINTS, COUNTS, VERSIONS, draw = collections.Counter(), collections.Counter(), itertools.count(1), random.Random(SEED)
# The source that each kind of fact had chosen when the round began.
BEGAN = {"ROAs": 0, "IGP": 0}

RANKED = """[igp.location.far]
routers = ["10.255.0.9"]
[[peer]]
address = "198.19.1.0/24"
group = "clients"
location = "far"
add_path.send = 2
"""
TEXT = config(
    clients='families = ["ipv4", "ipv6", "bgp-ls"]\nimport = "validated"\ngraceful_restart = true',
    rest="""
[policy.validated]
default = "accept"
term = [{ match.rpki = ["invalid"], then.action = "reject" }, { match.rpki = ["valid", "not-found"], then.local_pref = 150 }]
[rpki]
caches = ["127.0.0.1:3323", "127.0.0.1:3324"]
[igp]
routers = ["10.255.0.9"]
track = ["10.255.0.0/24", "2001:db8:ff::/48"]
"""
    + RANKED * (SEED % 2),
)


class Block:
    """256 prefixes, which one ROA can cover."""

    def __init__(self, n):
        self.kind, self.family = ("ROAs", "IGP")[n % 2], V6 if n % 8 > 5 else V4
        self.bits = struct.pack("!H", 4096 + n) if self.family == V4 else struct.pack("!HHH", 0x2A00, n, 1)
        self.field = b"".join(bytes([8 * len(self.bits) + 8, *self.bits, it]) for it in range(256))


TABLE = [Block(n) for n in range(BLOCKS)]


def keys_of(family, field):
    return array.array("I" if family == V4 else "Q", field)


def tlv(kind, value):
    return struct.pack("!HH", kind, len(value)) + value


def loopback(router, family=V4):
    return bytes([10, 255, 0, router + 1]) if family == V4 else socket.inet_pton(socket.AF_INET6, f"2001:db8:ff::{router + 1}")


def announcement(family, hop, field, more, path=b""):
    usual = attribute(0x40, 1, b"\0") + attribute(0x40, 2, path) + attribute(0x40, 5, struct.pack("!I", 100)) + more
    if family == V4:
        return update(usual + attribute(0x40, 3, hop), field)
    return update(attribute(0x80, 14, struct.pack("!HBB", *family, len(hop)) + hop + b"\0" + field) + usual)


def withdrawal(family, field):
    return update(withdrawn=field) if family == V4 else update(attribute(0x80, 15, struct.pack("!HB", *family) + field))


def insist(connect, *words, **options):
    for _ in range(100):
        try:
            return connect(*words, **options)
        except OSError:
            time.sleep(0.2)
    return connect(*words, **options)


class Deaf(Speaker):
    def _take(self, body):
        pass


class Client(Speaker):
    """`held` has each prefix's source, version and LOCAL_PREF, which rises with each policy."""

    def __init__(self, address, only=None):
        self.held, self.only, self.at_end_of_rib = {}, only, {}
        super().__init__(address, (V4, V6), restart=120)

    def _take(self, body):
        super()._take(body)
        for family in set(self.ends_of_rib) - self.at_end_of_rib.keys():
            self.at_end_of_rib[family] = sum((it < 1 << 32) == (family == V4) for it in self.held)

    def _change(self, family, field, found):
        keys = keys_of(family, field)
        COUNTS["routes judged"] += len(keys)
        if not found:
            COMPLAINTS.update(f"{self.address} lost a prefix of the {self.held.pop(it, ['?'])[0]}" for it in keys)
        elif keys:
            by_igp, source, version = struct.unpack("!III", found[32])
            kind = ("ROAs", "IGP")[by_igp]
            new = kind, source, version, int.from_bytes(found[5], "big")
            for old, count in collections.Counter(map(self.held.get, keys)).items():
                if old and (self.place(new) < self.place(old) or new[3] < old[3]):
                    COMPLAINTS[f"P4: {self.address} stepped back from {old} to {new}"] += count
                elif old == new:
                    COUNTS["repeats"] += count
            if self.only and any(self.only[it] != new for it in keys):
                COMPLAINTS[f"after a cold start {self.address} got {new}, not {self.only[keys[0]]}"] += len(keys)
            self.held.update(dict.fromkeys(keys, new))

    @staticmethod
    def place(tag):
        return (tag[1] - BEGAN[tag[0]]) % RING, tag[2]


class Source:
    def __init__(self, n):
        self.n, self.versions, self.lock = n, dict.fromkeys(BEGAN, 0), threading.RLock()
        self.open()

    def open(self, restarted=False):
        self.peer = insist(Deaf, f"198.19.0.{self.n + 1}", (V4, V6), restart=120, restarted=restarted)
        self.send()
        self.peer.end_of_rib(V4)
        self.peer.end_of_rib(V6)

    def send(self):
        for it in TABLE:
            if it.kind in self.versions:
                tag = attribute(0xC0, 32, struct.pack("!III", it.kind == "IGP", self.n, self.versions[it.kind]))
                # A prefix's only valid path must not lose its next hop.
                hop = loopback(self.n if it.kind == "IGP" else 8, it.family)
                self.peer.send(announcement(it.family, hop, it.field, tag, struct.pack("!BBI", 2, 1, self.n + 1)))

    def flood(self, kinds=None):
        with self.lock:
            self.versions = dict.fromkeys(kinds or self.versions, next(VERSIONS))
            self.send()
            wait_for(self.peer.acknowledged, 60)

    def withdraw(self):
        del self.versions["ROAs"]
        self.peer.send(b"".join(withdrawal(it.family, it.field) for it in TABLE if it.kind == "ROAs"))

    def restart(self):
        with self.lock:
            wait_for(self.peer.acknowledged, 60)
            self.peer.hang_up()
            time.sleep(draw.choice([0.05, 1]))
            self.open(restarted=True)


class Cache:
    """Two caches on each node's loopback. While `is_broken`, the first hangs up in the middle of each answer."""

    def __init__(self, lab):
        self.choice, self.routers, self.lock, self.is_broken, self.opens_at, self.writer = 0, set(), threading.Lock(), False, 0, 0
        for (node, pid), port in itertools.product(lab.pids().items(), (3323, 3324)):
            background(self.listen, node, os.open(f"/proc/{pid}/ns/net", os.O_RDONLY), port)

    def listen(self, node, namespace, port):
        assert ctypes.CDLL(None).setns(namespace, 0) == 0
        server = socket.create_server(("127.0.0.1", port))
        while True:
            background(self.serve, node, server.accept()[0], port == 3323)

    @staticmethod
    def pdu(kind, body=b""):
        return struct.pack("!BBHI", 1, kind, 0, 8 + len(body)) + body

    def serve(self, node, router, is_first):
        with router:
            try:
                while (query := router.recv(64)) and now() > self.opens_at:
                    with self.lock:
                        self.writer, answer = node, self.answer() if query[1] == 2 else self.pdu(8)
                        self.routers.discard(router)
                        if query[1] == 2 and is_first and self.is_broken:
                            return router.sendall(answer[: len(answer) // 2])
                        router.sendall(answer)
                        self.routers.update([router] * (query[1] == 2))
            except OSError:
                pass

    def answer(self):
        def roa(it):
            (kind, size), length = (4, 4) if it.family == V4 else (6, 16), 8 * len(it.bits)
            return self.pdu(kind, bytes([1, length, length + 8, 0]) + it.bits.ljust(size, b"\0") + struct.pack("!I", self.choice + 1))

        roas = b"".join(roa(it) for it in TABLE if it.kind == "ROAs")
        return self.pdu(3) + roas + self.pdu(7, struct.pack("!4I", 0, 3600, 600, 7200))

    def allow(self, source):
        with self.lock:
            self.choice = source
            while self.routers:
                try:
                    self.routers.pop().send(self.pdu(0, bytes(4)))
                except OSError:
                    pass


class Igp:
    """An OSPF star around router 8. A dead router keeps its place in `metrics`, but its link is withdrawn."""

    def __init__(self):
        self.choice, self.metrics, self.dead, self.producers, self.lock = 0, list(range(1, RING + 1)), set(), {}, threading.Lock()
        self.open_all()

    def open_all(self):
        for n in (2, 1):
            self.open(n)

    def open(self, n, pause=0):
        peer = self.producers[n] = insist(Deaf, f"198.19.8.{n}", [LINK_STATE], restart=draw.choice([None, 120]))
        for router in draw.sample([*range(RING), 8], RING + 1):
            peer.send(self.record(router))
            time.sleep(pause)
        peer.end_of_rib(LINK_STATE)
        wait_for(peer.acknowledged, 60)

    def record(self, router):
        def node(code, n):
            return tlv(code, tlv(514, bytes(4)) + tlv(515, loopback(n)))

        def announce(kind, rest, state):
            return announcement(LINK_STATE, loopback(8), tlv(kind, b"\3" + bytes(8) + rest), attribute(0x80, 29, state))

        metric, cost = tlv(1155, struct.pack("!I", self.metrics[router] if router < RING else 0)), tlv(1095, b"\0\x0a")
        addresses = [loopback(router, it) for it in (V4, V6)]
        messages = b"".join(announce(3 + len(it) // 16, node(256, router) + tlv(265, bytes([8 * len(it)]) + it), metric) for it in addresses)
        if router == 8:
            return messages
        messages, way_there = messages + announce(2, node(256, router) + node(257, 8), cost), node(256, 8) + node(257, router)
        return messages + (withdrawal(LINK_STATE, tlv(2, b"\3" + bytes(8) + way_there)) if router in self.dead else announce(2, way_there, cost))

    def tell(self, router):
        """The preferred producer is told last, so that its end uncovers nothing older."""
        for peer in self.producers.values():
            peer.send(self.record(router))
            wait_for(peer.acknowledged, 60)

    def move_on(self):
        with self.lock:
            old, self.choice = self.choice, (self.choice + 1) % RING
            self.metrics[old] = max(self.metrics) + 1
            self.dead.update([old] * (not self.dead and draw.random() < 0.6))
            self.tell(old)

    def revive(self):
        while self.dead:
            self.tell(self.dead.pop())

    def restart(self):
        with self.lock:
            for n in (which := draw.choice([[1], [2], [1, 2], [2, 1]])):
                self.producers[n].hang_up(draw.random() < 0.5)
            time.sleep(draw.choice([0.05, 1]))
            for n in which:
                self.open(n, draw.choice([0, 0.3]))


class World:
    def __init__(self, lab):
        self.lab, self.cache, self.igp, self.preference = lab, Cache(lab), Igp(), 150
        self.sources, self.addresses = [Source(n) for n in range(RING)], (f"198.19.1.{n}" for n in itertools.count(1))
        self.clients = [insist(Client, next(self.addresses))]

    def due(self):
        due = {}
        for it in TABLE:
            source = self.sources[self.cache.choice if it.kind == "ROAs" else self.igp.choice]
            due.update(dict.fromkeys(keys_of(it.family, it.field), (it.kind, source.n, source.versions[it.kind], self.preference)))
        return due

    def move_roas(self):
        for _ in range(draw.randint(1, RING - 1)):
            source = self.sources[(self.cache.choice + 1) % RING]
            if "ROAs" not in source.versions:
                source.flood(BEGAN)
            for spoilt in {"gap": [RING], "back": [source.n, self.cache.choice]}.get(ENV("SPOIL"), []):
                self.cache.allow(spoilt)
                time.sleep(2)
            self.cache.allow(source.n)
            time.sleep(draw.choice([0.05, 0.3, 1]))

    def move_igp(self):
        for _ in range(draw.randint(1, RING - 1)):
            self.igp.move_on()
            # Routes of one producer may overtake each other, so a client must have seen one move before the next.
            wait_for(lambda: time.sleep(0.05) or ("IGP", self.igp.choice) in {it[:2] for it in set(self.clients[0].held.values())}, 30)

    def flood(self):
        for _ in range(draw.randint(1, 4)):
            for it in [background(it.flood) for it in draw.sample(self.sources, draw.randint(1, RING))]:
                it.join()

    def apply(self):
        def edit(text):
            # These make the writer fetch everything afresh.
            if draw.random() < 0.5:
                text = text.replace("[rpki]", f"[rpki]\nrefresh = {self.preference}")
                text = text.replace('"10.255.0.9"', f'"10.255.0.9", "10.255.0.{self.preference}"')
            return text.replace("local_pref = 150", f"local_pref = {self.preference}")

        self.preference += 1
        file = edited(self.lab, edit)
        assert wait_for(lambda: not cli(self.lab, "config", "apply", "--force", file, node=(self.victim + 1) % NODES).returncode, 30)

    def break_cache(self):
        self.cache.is_broken = not self.cache.is_broken

    def join(self):
        self.clients.append(insist(Client, next(self.addresses)))

    def strike(self):
        self.lab.fault(self.fault.replace("blip", "pause"), self.victim)
        time.sleep(0.08 if self.fault == "blip" else draw.choice([0.5, 3]))
        self.lab.fault(REMEDIES[self.fault], *[self.victim] * (self.fault != "partition"))

    def start_cold(self):
        def reconnect():
            self.clients = [insist(Client, self.clients[0].address, due)]

        # The list of known peers is saved about a second after a change.
        time.sleep(2)
        due, late = self.due(), draw.choice(["caches", "producers"])
        self.lab.fault("kill", "all")
        for it in self.peers():
            it.hang_up(True)
        self.cache.opens_at = float("inf")
        self.lab.fault("restart", "all")
        self.cache.opens_at = now() + 6 * (late == "caches")
        jobs = [background(it) for it in [reconnect, *(it.open for it in self.sources)]]
        time.sleep(6 * (late == "producers"))
        self.igp.open_all()
        return [f"late {late}"], jobs

    def start_round(self):
        def later(seconds, step):
            time.sleep(seconds)
            step()

        for it in self.sources:
            if it.n != self.cache.choice and "ROAs" in it.versions and draw.random() < 0.4:
                it.withdraw()
        steps = [self.apply, self.break_cache, self.join, self.igp.restart, draw.choice(self.sources).restart, self.flood, self.flood]
        steps = draw.sample(steps, draw.randint(1, len(steps))) + [self.move_roas, self.move_igp] + [self.strike] * (self.fault != "none")
        return [it.__qualname__.removeprefix("World.") for it in steps], [background(later, draw.uniform(0, 1.5), it) for it in steps]

    def peers(self):
        return [*self.clients, *self.igp.producers.values(), *(it.peer for it in self.sources)]

    def judge(self):
        due, quiet = self.due(), now()
        if not wait_for(lambda: time.sleep(0.2) or all(it.held == due and len(it.at_end_of_rib) == 2 for it in self.clients), 30):
            COMPLAINTS[f"P3: clients hold {[collections.Counter(it.held.values()) for it in self.clients]}, not {set(due.values())}"] += 1
        whole = collections.Counter(it.family for it in TABLE for _ in range(256))
        COMPLAINTS.update(f"{it.address} had {it.at_end_of_rib} at End-of-RIB" for it in self.clients if it.at_end_of_rib != whole)
        COMPLAINTS.update(f"P1: {it.address}: {it.ended or 'it was asked to refresh'}" for it in self.peers() if it.ended or it.refreshes)
        say(f"right after {now() - quiet:.1f} s;", dict(COUNTS))
        self.clients[0].only = None
        while self.clients[1:]:
            self.clients.pop().hang_up()

    def play(self, fault):
        assert settle(self.lab)
        if ZONES:
            self.lab.fault("delay", 10, "all", "with=other-zones")
        BEGAN.update(ROAs=self.cache.choice, IGP=self.igp.choice)
        self.igp.revive()
        self.fault, self.victim = fault, draw.choice([self.cache.writer, number(cluster(self.lab)["leader"]), draw.randrange(NODES)])
        names, jobs = self.start_cold() if fault == "cold" else self.start_round()
        say(f"{fault} {self.victim}, writer {self.cache.writer}, from {BEGAN}:", *names)
        for it in jobs:
            it.join()
        self.judge()


def check(lab):
    sys.setswitchinterval(0.001)
    threading.excepthook = lambda it: COMPLAINTS.update([f"the case itself failed: {it.exc_value!r}"])
    world = World(lab)
    world.judge()
    for fault in itertools.takewhile(lambda _: not COMPLAINTS, FAULTS):
        world.play(fault)
    if COMPLAINTS:
        print(*(said(cli(lab, "show", it)) for it in ["rpki", "igp"]), *lab.log("RPKI|IGP|ERROR|out of service")[-15:], sep="\n")
    return [f"{what} ({count} times)" for what, count in COMPLAINTS.items()] + lab.log("contained a bug|panicked")[:3]


run_lab(check, TEXT, NODES, ["--zones", ZONES, "--threads", ENV("THREADS", "2")], seconds=60 + 50 * len(FAULTS))
