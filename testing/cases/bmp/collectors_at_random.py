#!/usr/bin/env python3
"""BMP collectors and an ADD-PATH client must hold exactly what a model says, after each of many random rounds.

In a round peers churn, restart, gracefully or not, and refresh; ROAs, the IGP and the import policy change; one
collector stalls or hangs up; and a node fails. The IGP is OSPF on a broadcast network, told of by two producers.
At last the cluster is stopped, which the collectors must be told (bug 650).

    collectors_at_random.py SEED [ROUNDS] [NODES] [PREFIXES]
"""

import ctypes
import itertools
import os
import random
import socket
import struct
import sys
import threading
import time

from common import attribute, background, config, run, update, wait_for
from operating import cli, edited, said
from speakers import V4, V6, VPN, Speaker, route, say, settle

SEED, ROUNDS, NODES, PREFIXES = (int(it) for it in sys.argv[1:] + ["1", "8", "3", "600"][len(sys.argv) - 1 :])
FAMILIES, LINK_STATE, EXITS = (V4, V6, VPN), (16388, 71), (1, 2, 3)
draw = random.Random(SEED)

TEXT = config(
    clients="""families = ["ipv4", "ipv6", "vpnv4", "bgp-ls"]
import = "validated"
graceful_restart = true
add_path = { receive = true, send = "all" }
""",
    rest="""
[policy.validated]
default = "accept"
term = [
    { match.rpki = ["invalid"], then.action = "reject" },
    { match.rpki = ["valid"], then.local_pref = 150 },
]
[rpki]
caches = ["127.0.0.1:3323"]
[igp]
routers = ["10.255.0.9"]
track = ["10.255.0.0/24", "2001:db8:ff::/48"]
[[bmp]]
address = "198.19.9.1:1790"
statistics_interval = 1
[[bmp]]
address = "198.19.0.1:1790"
statistics_interval = 1
""",
)

KEYS = {
    V4: [route(V4, f"{20 + n % 50}.{n // 50 % 250}.{n // 12500}.0/24") for n in range(PREFIXES)],
    V6: [route(V6, f"2a00:{n % 90:x}:{n:x}::/48") for n in range(PREFIXES // 2)],
    VPN: [route(VPN, f"10.{n // 250}.{n % 250}.0/24", n % 7) for n in range(PREFIXES // 2)],
}


def tlv(kind, value):
    return struct.pack("!HH", kind, len(value)) + value


def loopback(router, is_ipv6=False):
    return socket.inet_pton(socket.AF_INET6, f"2001:db8:ff::{router}") if is_ipv6 else bytes([10, 255, 0, router])


def connect(address, **options):
    for _ in range(20):
        try:
            return Speaker(address, **options)
        except OSError:
            time.sleep(0.3)
    return Speaker(address, **options)


class Source:
    """`paths` maps a key and path id to an origin, an exit and a version, which is sent as a community."""

    versions = itertools.count(1)

    def __init__(self, number):
        self.address, self.paths, self.add_path = f"198.19.0.{number}", {}, 2 * (number % 2)
        self.is_graceful = number > 2
        self.open(False)

    def open(self, restarted):
        restart = 120 if self.is_graceful else None
        self.peer = connect(
            self.address, families=FAMILIES, add_path=self.add_path, restart=restart, restarted=restarted, refresh=True
        )
        self.send_some_again(FAMILIES)
        for family in FAMILIES:
            self.peer.end_of_rib(family)

    def announcement(self, key, path_id):
        (origin, router, version), family = self.paths[key, path_id], key[0]
        field = self.peer._nlri([key], path_id, 16 + version % 1000)
        common = attribute(0x40, 1, b"\0") + attribute(0x40, 2, struct.pack("!BBI", 2, 1, origin))
        common += attribute(0x40, 5, struct.pack("!I", 100)) + attribute(0xC0, 8, struct.pack("!I", version))
        if family == V4:
            return update(common + attribute(0x40, 3, loopback(router)), field)
        hop = bytes(8 * (family == VPN)) + loopback(router, family == V6)
        return update(attribute(0x80, 14, struct.pack("!HBB", *family, len(hop)) + hop + b"\0" + field) + common)

    def send_some_again(self, families):
        self.paths = {name: it for name, it in self.paths.items() if name[0][0] not in families or draw.random() < 0.7}
        self.peer.send(b"".join(self.announcement(*name) for name in self.paths if name[0][0] in families))

    def churn(self):
        messages = []
        for _ in range(draw.choice([1, 30, PREFIXES])):
            key, path_id = draw.choice(KEYS[draw.choice(FAMILIES)]), draw.randrange(2) if self.add_path else 0
            if draw.random() < 0.25:
                self.paths.pop((key, path_id), None)
                messages.append(self.peer.withdrawal([key], path_id))
            else:
                self.paths[key, path_id] = (draw.choice([1, 2]), draw.choice(EXITS), next(Source.versions))
                messages.append(self.announcement(key, path_id))
        self.peer.send(b"".join(messages))

    def restart(self):
        self.peer.hang_up(draw.random() < 0.5)
        time.sleep(draw.choice([0.02, 0.5]))
        self.open(self.is_graceful)

    def refresh(self):
        family = draw.choice(FAMILIES)
        self.peer.refresh(family, 1)
        self.send_some_again([family])
        time.sleep(draw.choice([0, 0.3]))
        self.peer.refresh(family, 2)


class Cache:
    """It listens on each node's loopback, and answers a Serial Query with a Cache Reset."""

    def __init__(self, lab):
        self.roas, self.routers, self.lock = {}, set(), threading.Lock()
        for pid in lab.pids().values():
            background(self.listen, os.open(f"/proc/{pid}/ns/net", os.O_RDONLY))

    def listen(self, namespace):
        assert ctypes.CDLL(None).setns(namespace, 0) == 0
        server = socket.create_server(("127.0.0.1", 3323))
        while True:
            background(self.serve, server.accept()[0])

    @staticmethod
    def pdu(kind, body=b""):
        return struct.pack("!BBHI", 1, kind, 0, 8 + len(body)) + body

    def serve(self, router):
        try:
            while query := router.recv(64):
                with self.lock:
                    self.routers.discard(router)
                    router.sendall(self.answer() if query[1] == 2 else self.pdu(8))
                    self.routers.update([router] * (query[1] == 2))
        except OSError:
            pass

    def answer(self):
        def prefix(family, bits, origin):
            kind, size = (4, 4) if family == V4 else (6, 16)
            return self.pdu(kind, bytes([1, bits[0], bits[0], 0]) + bits[1:].ljust(size, b"\0") + struct.pack("!I", origin))

        prefixes = b"".join(prefix(*key, origin) for key, origin in self.roas.items() if origin)
        return self.pdu(3) + prefixes + self.pdu(7, struct.pack("!4I", 0, 3600, 600, 7200))

    def change(self):
        with self.lock:
            for key in draw.sample(KEYS[V4] + KEYS[V6], draw.choice([3, PREFIXES])):
                self.roas[key] = draw.choice([None, 1, 2])
            while self.routers:
                try:
                    self.routers.pop().send(self.pdu(0, bytes(4)))
                except OSError:
                    pass


class Igp:
    """Routers 1 to 3 and 9 share a network. `metrics` has that of each living router's loopbacks."""

    NETWORK = loopback(9) + bytes([10, 0, 0, 9])

    def __init__(self):
        self.metrics, self.producers = {1: 1, 2: 2, 3: 3, 9: 0}, {}
        for address in ["198.19.8.1", "198.19.8.2"]:
            self.open(address)

    def open(self, address):
        peer = self.producers[address] = connect(address, families=[LINK_STATE])
        peer.send(b"".join(map(self.record, [*EXITS, 9])))
        peer.end_of_rib(LINK_STATE)

    def record(self, router):
        def nlri(kind, node, rest):
            return tlv(kind, b"\3" + bytes(8) + tlv(256, tlv(514, bytes(4)) + tlv(515, node)) + rest)

        def link(a, b):
            return nlri(2, a, tlv(257, tlv(514, bytes(4)) + tlv(515, b)))

        def announce(field, state):
            reach = attribute(0x80, 14, struct.pack("!HBB", *LINK_STATE, 4) + loopback(9) + b"\0" + field)
            usual = attribute(0x40, 1, b"\0") + attribute(0x40, 2, b"") + attribute(0x40, 5, bytes(4))
            return update(reach + usual + attribute(0x80, 29, state))

        own, metric = loopback(router), tlv(1155, struct.pack("!I", self.metrics.get(router, 0)))
        messages = announce(link(own, self.NETWORK), tlv(1095, b"\0\x0a"))
        messages += announce(nlri(3, own, tlv(265, b"\x20" + own)), metric)
        messages += announce(nlri(4, own, tlv(265, b"\x80" + loopback(router, True))), metric)
        if router in self.metrics:
            return messages + announce(link(self.NETWORK, own), tlv(1095, bytes(2)))
        return messages + update(attribute(0x80, 15, struct.pack("!HB", *LINK_STATE) + link(self.NETWORK, own)))

    def change(self):
        living = draw.sample(EXITS, draw.choice([2, 3]))
        self.metrics = {9: 0, **{router: 1 + rank for rank, router in enumerate(living)}}
        for peer in self.producers.values():
            peer.send(b"".join(map(self.record, EXITS)))

    def restart(self):
        address = draw.choice(sorted(self.producers))
        self.producers[address].hang_up()
        self.open(address)


class Table(Speaker):
    """One table of a collector, read like a peer's."""

    def __init__(self, add_path):
        self.table, self.add_path, self.seen, self.updates, self.ends_of_rib = {}, add_path, None, 0, []


class Collector:
    """`peers` has each one's tables before and after policy. The Loc-RIB is the first table of 0.0.0.0."""

    def __init__(self, address, has_path_ids):
        self.address, self.has_path_ids, self.complaints = address, has_path_ids, []
        self.peers, self.counts, self.resumes_at, self.connection = {}, {}, 0, None
        background(self.listen, socket.create_server((address, 1790)))

    def listen(self, server):
        server.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 32 << 10)
        while True:
            self.connection, self.peers, self.counts = server.accept()[0], {}, {}
            background(self.read, self.connection.makefile("rb"), self.peers, self.counts)

    def read(self, stream, peers, counts):
        try:
            while len(head := stream.read(6)) == 6:
                _, size, kind = struct.unpack("!BIB", head)
                while time.monotonic() < self.resumes_at:
                    time.sleep(0.05)
                self.last_kind = kind
                if len(body := stream.read(size - 6)) == size - 6 and kind < 4:
                    self.take(kind, body, peers, counts)
        except OSError:
            pass

    def take(self, kind, body, peers, counts):
        peer, rest = socket.inet_ntoa(body[22:26]), body[42:]
        if (peer in peers) == (kind == 3):
            self.complaints.append(f"{self.address} got a message of type {kind} out of turn for {peer}")
        elif kind == 3:
            peers[peer] = [Table(self.has_path_ids(peer)), Table(self.has_path_ids(peer))]
        elif kind == 2:
            del peers[peer]
        elif kind == 1:
            at = 4
            while at < len(rest):
                code, size = struct.unpack_from("!HH", rest, at)
                counts[peer, code, rest[at + 4 : at + size - 4]] = int.from_bytes(rest[at + size - 4 : at + size + 4], "big")
                at += 4 + size
        elif struct.pack("!HB", *LINK_STATE) not in rest[23:31]:
            peers[peer][body[1] >> 6 & 1]._take(rest[19:])

    def stall(self):
        self.resumes_at = time.monotonic() + draw.choice([1, 4])

    def hang_up(self):
        try:
            self.connection.shutdown(socket.SHUT_RDWR)
        except OSError:
            pass


def held(table):
    """Each path's version and LOCAL_PREF. A wrong label spoils the version."""
    found = {}
    for key, paths in list(table.table.items()):
        for path_id, it in list(paths.items()):
            version = int.from_bytes(it[8], "big")
            has_label = key[0] != VPN or it["label"] == 16 + version % 1000
            found[key, path_id] = (version * has_label, int.from_bytes(it[5], "big"))
    return found


def mistakes(sources, collectors, client, preference, metrics):
    def compare(name, have, want):
        wrong = [(it, have.get(it), want.get(it)) for it in have.keys() | want.keys() if have.get(it) != want.get(it)]
        return [f"{name} has {len(wrong)} of {len(want)} wrong, such as (name, held, due) {wrong[0]}"] if wrong else []

    found, ranked, due = [], {}, {}
    for source in sources:
        accepted = {}
        for (key, path_id), (origin, router, version) in source.paths.items():
            if local_pref := preference(key, origin):
                accepted[key, path_id] = (version, local_pref)
                ranked.setdefault(key, []).append((router not in metrics, -local_pref, metrics.get(router), source.address, path_id, version))
        due[source.address] = [{name: (it[2], 100) for name, it in source.paths.items()}, accepted]
    due["0.0.0.0"] = [{(key, 0): (min(paths)[5], -min(paths)[1]) for key, paths in ranked.items()}]
    for collector, (peer, tables) in itertools.product(collectors, due.items()):
        for version, want in enumerate(tables):
            name, table = f"table {version} of {peer} at {collector.address}", collector.peers.get(peer, [Table(0)] * 2)[version]
            found += compare(name, held(table), want)
            found += [f"{name} has these End-of-RIBs: {table.ends_of_rib}"] * (sorted(table.ends_of_rib) != sorted(FAMILIES))
            code = 7 if version + 1 < len(tables) else 8
            count = sum(collector.counts.get((peer, code + 2, struct.pack("!HB", *it)), 0) for it in FAMILIES)
            found += [f"{name} is reported as {count} routes, not {len(want)}"] * (count != len(want))
    have = {(key, version): local_pref for (key, _), (version, local_pref) in held(client).items()}
    return found + compare("the client", have, {(key, it[5]): -it[1] for key, paths in ranked.items() for it in paths})


def check(lab):
    cache, igp, sources, valid = Cache(lab), Igp(), [Source(n) for n in range(1, 5)], [150]
    with_path_ids = {it.address for it in sources if it.add_path}
    collectors = [Collector(it, with_path_ids.__contains__) for it in ["198.19.9.1", "198.19.0.1"]]
    client = connect("198.19.1.1", families=FAMILIES, add_path=1)

    def preference(key, origin):
        allowed = cache.roas.get(key)
        return valid[0] * (allowed == origin) if allowed else 100

    def change_policy():
        valid[0] = draw.randrange(50, 150)
        file = edited(lab, lambda text: text.replace("local_pref = 150", f"local_pref = {valid[0]}"))
        assert wait_for(lambda: not cli(lab, "config", "apply", "--force", file, node=(victim + 1) % NODES).returncode, 30)

    def fail():
        lab.fault(fault, victim)

    def find():
        time.sleep(0.3)
        return mistakes(sources, collectors, client, preference, igp.metrics)

    for number in range(ROUNDS):
        victim = draw.randrange(NODES)
        fault, remedy = draw.choice(
            [("kill", "restart"), ("crash", "restart"), ("pause", "resume"), ("drain", "undrain"), ("partition", "heal")]
        )
        rare = [igp.restart, change_policy, collectors[1].stall] + [collectors[1].hang_up] * (number % 8 == 7)
        rare += [draw.choice(sources).restart, draw.choice(sources).refresh]
        steps = [it.churn for it in sources] + [cache.change, igp.change] * 2 + rare
        steps = draw.sample(steps, draw.randrange(1, len(steps))) + [fail] if number else steps[:8]
        draw.shuffle(steps)
        say(f"round {number}: {fault} {victim}:", *(it.__qualname__.split(">.")[-1] for it in steps))
        for step in steps:
            step()
            time.sleep(draw.choice([0, 0.02, 0.15]))
        if number:
            lab.fault(remedy, *[victim] * (remedy != "heal"))
        assert settle(lab)
        ended = [f"{it.address}: {it.ended}" for it in [client, *(it.peer for it in sources)] if it.ended]
        wrong = [] if wait_for(lambda: not find(), 30) else find()
        if complaints := ended + wrong + [it for collector in collectors for it in collector.complaints]:
            print(*(said(cli(lab, "show", it)) for it in ["bmp", "rpki", "igp"]), *lab.log("BMP|RPKI|IGP|ERROR")[-15:], sep="\n")
            return complaints
    collectors[1].resumes_at = 0
    cli(lab, "cluster", "stop", "--force")
    are_told = wait_for(lambda: all(it.last_kind == 5 for it in collectors), 5)
    return lab.log("contained a bug|panicked") + ["a collector got no Termination"] * (not are_told)


run(check, TEXT, NODES, 120 + 20 * ROUNDS)
