#!/usr/bin/env python3
"""crowd_is_exact.py SEED [ROUNDS]: a crowd of clients that all send routes enters and leaves the shared streams, while nodes fail.

Attributes vary in kind, length and order, and each one received is compared with what was sent. A capture compares every byte that is
sent twice. No repeat, needless withdrawal, gap, step back, wrong signature or lost session is excused. After each round the best paths are
withdrawn twice over, so that a hidden path which a promoted shard has lost, or has kept too long, shows.

SIGNED=1 gives most peers keys of 1 to 80 bytes, and SACK=1 sets `tcp_sack_prompt`. MSS, DELAY (ms between zones, one way), NODES, THREADS, CLIENTS, BLOCKS, RATE and HOLD override the draw.
SLEEPERS clients stop reading, each at its own time, until the round's faults are over. FAULTS=a,b chooses among FAULTS, and WITHOUT=a,b leaves out
some of: policy, refresh, reconnect, stall, hiccups, uneven, naps. SPOIL=content|table|capture falsifies a record, to show that its check can fail."""

import collections
import contextlib
import multiprocessing
import os
import random
import signal
import socket
import struct
import subprocess
import sys
import threading
import time

from asking import metric
from common import (
    LAB,
    ROUTER,
    SERVICE,
    STRATUS,
    attribute,
    background,
    update,
    wait_for,
)
from speakers import (
    T0,
    V4,
    V6,
    VPN,
    Speaker,
    cluster,
    freeze,
    refused_by_the_kernel,
    route,
    run_lab,
    say,
    settle,
    spread,
    threads_of,
)

ENV, now = os.environ.get, time.monotonic
SEED, ROUNDS = int(sys.argv[1]), int(sys.argv[2]) if sys.argv[2:] else 2
setting = random.Random(SEED)


def drawn(name, options):
    return type(options[0])(ENV(name, setting.choice(options)))


NODES, THREADS, CLIENTS = drawn("NODES", [3, 5, 5]), drawn("THREADS", ["1", "2", "1,3,6", "4"]), drawn("CLIENTS", [24])
BLOCKS, RATE, HOLD = drawn("BLOCKS", [300]), drawn("RATE", [3, 30, 80]), drawn("HOLD", [6, 9])
SIGNED, MSS, DELAY, SLEEPERS = drawn("SIGNED", [0, 1]), drawn("MSS", [0, 536, 1001]), drawn("DELAY", [0]), drawn("SLEEPERS", [0, 6])
FLAGS = ["--zones", 3] if DELAY else setting.choice([[], ["--doors", NODES], ["--racks", 3]])
FAULTS = ENV("FAULTS", "kill crash pause blip partition one-way drain term twice peer-link loss leader zone narrow pair").replace(",", " ").split()
FAMILIES, WITHOUT, SPOIL = (V4, V6, VPN), ENV("WITHOUT", "").split(","), ENV("SPOIL")
ADDRESSES = [f"2001:db8:1::1:{n + 1:x}" if n % 2 else f"198.19.1.{n + 1}" for n in range(CLIENTS)]
KEY_BYTES = [setting.choice([0, 1, 80, setting.randint(2, 79), setting.randint(2, 79)]) * SIGNED for _ in ADDRESSES]
PASSWORDS = ["".join(setting.choices("abcXYZ019-_", k=size)) for size in KEY_BYTES]
SHAPES = {V4: "{0}.{1}.{2}.{3}/32", V6: "24{0}:{1:x}:{2:x}:{3:x}::/64", VPN: "{0}.{1}.{2}.{3}/32"}
KEYS = [
    [route(family, SHAPES[family].format(16 + n % 2, n % 251, n // 251, i), n % 7) for i in range(setting.choice([1, 2, 3, 12]))]
    for n in range(BLOCKS)
    for family in [FAMILIES[n % 3]]
]
# Peer 0 also has the worst path of every route, and never withdraws it.
SOURCES = [setting.sample(range(1, CLIENTS), 4) for _ in KEYS]
BLOCK_OF = {key: n for n, keys in enumerate(KEYS) for key in keys}
FIRST, OURS = {"in": 0, "out": 0, "drop": 0}, struct.pack("!H", 65000)
ATTRIBUTE_FLAGS = dict.fromkeys([1, 2, 3, 5, 6], 0x40) | dict.fromkeys([4, 9, 10, 14, 15, 201], 0x80) | dict.fromkeys([7, 8, 16, 32, 200], 0xC0)
Path = collections.namedtuple("Path", "pref source version attributes")
PATHS, FOUND, COUNTS, FLOORS = [], {}, collections.Counter(), collections.defaultdict(dict)


def has_two_paths(index):
    return index % 5 == 4


def render(rules):
    text = ROUTER + f'[group.all]\nrole = "client"\nhold_time = {HOLD}\nfamilies = ["ipv4", "ipv6", "vpnv4"]\nimport = "in"\nexport = "out"\n'
    text += f"tcp_mss = {MSS}\n" * bool(MSS) + "tcp_sack_prompt = true\n" * bool(ENV("SACK"))
    for n, (address, password) in enumerate(zip(ADDRESSES, PASSWORDS)):
        text += f'[[peer]]\naddress = "{address}"\ngroup = "all"\n' + f'password = "{password}"\n' * bool(password)
        text += "add_path.send = 2\n" * has_two_paths(n)
    for name, first, tag in ("in", 16, 100), ("out", 17, 200):
        text += f'[policy.{name}]\ndefault = "accept"\n[[policy.{name}.term]]\nname = "tag"\n'
        text += f'match.prefix = ["{first}.0.0.0/8 le 32", "24{first}::/16 le 128"]\nthen.add_community = ["65000:{tag + rules[name]}"]\n'
    return text + f'[[policy.in.term]]\nname = "drop"\nmatch.community = ["1:{rules["drop"]}"]\nthen.action = "reject"\n'


def complain(kind, text):
    COUNTS[kind] += 1
    if COUNTS[kind] <= 3:
        say("!!", kind, text)
        FOUND.setdefault(kind, text)


def capture(compared, differing):
    """Compares what the cluster sends at one sequence number. It has a process of its own, so as to keep up."""
    tap, flows = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(3)), {}
    tap.setsockopt(socket.SOL_SOCKET, 33, 64 << 20)  # SO_RCVBUFFORCE
    tap.settimeout(20)
    while True:
        packet, (_, kind, *_) = tap.recvfrom(1 << 16)
        if kind == 0x800 and packet[9] == 6:
            to, tcp = packet[16:20], packet[20 : int.from_bytes(packet[2:4], "big")]
        elif kind == 0x86DD and packet[6] == 6:
            to, tcp = packet[24:40], packet[40 : 40 + int.from_bytes(packet[4:6], "big")]
        else:
            continue
        source, port, sequence = struct.unpack("!HHI", tcp[:8])
        if source == 179 and tcp[13] & 2:
            flows[to, port] = sequence + 1, bytearray(), bytearray()
        elif source == 179 and (to, port) in flows and len(data := tcp[tcp[12] >> 4 << 2 :]) > 1:
            first, stream, known = flows[to, port]
            start = (sequence - first) % (1 << 32)
            span, room = slice(start, start + len(data)), bytes(max(0, start + len(data) - len(stream)))
            stream += room
            known += room
            if mask := int.from_bytes(known[span], "big"):
                compared.value += known[span].count(255)
                if (int.from_bytes(stream[span], "big") ^ int.from_bytes(data, "big")) & mask:
                    differing.value += 1
                    say("!! bytes differ", to.hex(), start, stream[span][:60].hex(), data[:60].hex())
            stream[span], known[span] = data[::-1] if SPOIL == "capture" else data, b"\xff" * len(data)


def new_path(peer, keys, draw):
    """An UPDATE, and what a reflector makes of it."""

    def some(lead, size):
        return b"".join(sorted({lead + draw.randbytes(size) for _ in range(draw.choice([0, 0, 1, 3, 31, 32, 63, 64]))}))

    def segment(kind, length):
        return struct.pack(f"!BB{length}I", kind, length, *sorted(draw.sample(range(*draw.choice([(1, 20000), (70000, 1 << 31)])), length)))

    family, version = keys[0][0], len(PATHS)
    pref = draw.randrange(1, 1 << 23) * 256 + peer.index if peer.index else 0
    hops = b"".join(segment(2, draw.choice([1, 2, 5, 63, 64])) for _ in range(draw.randrange(2))) if draw.random() < 0.97 else segment(2, 255) + segment(2, 9)
    sent = {1: bytes([draw.randrange(3)]), 2: hops, 5: struct.pack("!I", pref), 32: struct.pack("!III", 65000, peer.index, version)}
    optional = {
        4: struct.pack("!I", draw.choice([0, 1, 0xFFFFFFFF])), 6: b"", 7: struct.pack("!I", 70000) + peer.id,
        8: struct.pack("!HH", 1, draw.randrange(6) if peer.index else 9) + some(b"\0\2", 2), 9: b"\x0b" + draw.randbytes(3),
        10: b"\x0c\0\0\1" + some(b"\x0d", 3), 16: b"\0\2\0\1\0\0\0" + draw.randbytes(1) + some(b"\0\3", 6),
        200: draw.randbytes(draw.choice([0, 1, 255, 256, 900])), 201: draw.randbytes(5),
    }  # fmt: skip
    sent |= {code: it for code, it in optional.items() if draw.random() < 0.4}
    hop = {V4: b"", V6: bytes.fromhex("20010db80002") + bytes(6), VPN: bytes(8)}[family] + peer.id
    due = {9: peer.id, **sent, 3: hop, 10: socket.inet_aton(SERVICE) + sent.get(10, b"")}
    due.pop(201, None)
    if family == VPN:
        due["label"] = 16 + version % 1000
    field = peer._nlri(keys, 0, due.get("label", 0))
    sent |= {3: hop} if family == V4 else {14: struct.pack("!HBB", *family, len(hop)) + hop + b"\0" + field}
    parts = [
        struct.pack("!BBH", ATTRIBUTE_FLAGS[code] | 0x10, code, len(it)) + it if draw.random() < 0.1 else attribute(ATTRIBUTE_FLAGS[code], code, it)
        for code, it in sorted(sent.items())
    ]
    if draw.random() < 0.5:
        draw.shuffle(parts)
    PATHS.append(Path(pref, peer.index, version, due))
    return PATHS[-1], update(b"".join(parts), field * (family == V4))


def version_of(found):
    return int.from_bytes(found[32][8:], "big")


def tag_of(found):
    last = found.get(8, b"")[-4:]
    return int.from_bytes(last[2:], "big") if last[:2] == OURS else None


class Told:
    """Stands in for one of a Speaker's lists, so that a marker is judged at its place in the stream."""

    def __init__(self, action):
        self.append = action


class Client(Speaker):
    def __init__(self, index):
        self.index, self.floor, self.whole, self.stale, self.asked = index, FLOORS[index], set(), {}, set()
        self.story = collections.defaultdict(lambda: collections.deque(maxlen=5))
        options = {"add_path": has_two_paths(index), "refresh": True, "seen": Client._seen, "buffer": 16384 * (index % 3 > 0 or index <= SLEEPERS)}
        super().__init__(ADDRESSES[index], FAMILIES, HOLD, PASSWORDS[index], **options)

    def _read(self):
        self.ends_of_rib, self.refreshes = Told(self._end_of_rib), Told(self._refresh)
        super()._read()

    def blame(self, kind, key, more=""):
        complain(kind, f"{self.address} ({self.index}) {key[0]} {key[1].hex()}: {list(self.story[key])} {more}")

    def must_have(self, key):
        return self.index and self.index not in SOURCES[BLOCK_OF[key]]

    def _take(self, body):
        at = 4 + int.from_bytes(body[:2], "big")
        end = at + int.from_bytes(body[at - 2 : at], "big")
        while at < end:
            flags, code, head = body[at], body[at + 1], 3 + bool(body[at] & 0x10)
            if flags & ~0x10 != ATTRIBUTE_FLAGS.get(code, 0) | 0x20 * (code == 200) or len(body) > 4096 - 19:
                complain("wrong flags or length", f"{self.address} {body.hex()}")
            at += head + int.from_bytes(body[at + 2 : at + head], "big")
        if not self.ended:
            super()._take(body)

    def _seen(self, key, path_id, found):
        held, stale = self.table.get(key, {}), self.stale.get(key[0], set())
        was_stale = (key, path_id) in stale
        stale.discard((key, path_id))
        path = found and PATHS[version_of(found)]
        self.story[key].append((round(now() - T0, 2), path_id, path and (path.source, path.version, tag_of(found))))
        COUNTS["routes"] += 1
        if found:
            if {**found, 8: found.get(8, b"")[:-4]} != {8: b"", **path.attributes} or not tag_of(found):
                self.blame("wrong attributes", key, [(it, found.get(it), path.attributes.get(it)) for it in found | path.attributes if found.get(it) != path.attributes.get(it)])
            if path.source == self.index:
                self.blame("own route", key)
            if held.get(path_id) == found and not was_stale:
                self.blame("repeat", key)
            if path.version < self.floor.get((key, path.source), 0):
                self.blame("step back", key)
            self.floor[key, path.source] = path.version
        elif path_id not in held:
            self.blame("needless withdrawal", key)
        elif len(held) == 1 and self.must_have(key):
            self.blame("gap", key)

    def _is_whole(self, family, marker):
        COUNTS[marker] += 1
        for key in BLOCK_OF:
            if key[0] == family and key not in self.table and self.must_have(key):
                return self.blame("early " + marker, key)

    def _end_of_rib(self, family):
        if family in self.whole:
            complain("second End-of-RIB", self.address)
        self.whole.add(family)
        self._is_whole(family, "End-of-RIB")

    def _refresh(self, body):
        afi, kind, safi = struct.unpack("!HBB", body)
        family = afi, safi
        if self.ended:
            return
        if kind == 0 or (kind == 1) == (family in self.stale):
            complain("stray ROUTE-REFRESH", f"{self.address} {body}")
        elif kind == 1:
            self.asked.discard(family)
            self.stale[family] = {(key, it) for key, paths in self.table.items() if key[0] == family for it in paths}
        else:
            for key, path_id in self.stale.pop(family):
                del self.table[key][path_id]
                if not self.table[key]:
                    del self.table[key]
            self._is_whole(family, "end of refresh")


def connect(index):
    for _ in range(20):
        with contextlib.suppress(OSError):
            return Client(index)
        time.sleep(0.5)
    raise OSError(f"{ADDRESSES[index]} gets no session")


class World:
    def __init__(self, lab, draw):
        self.lab, self.busy, self.rules, self.lock = lab, False, dict(FIRST), threading.Lock()
        with open(f"{lab.files}/stratus.toml") as file:
            self.tail = file.read().split(render(FIRST))[1]
        self.held, self.peers = {key: {} for key in BLOCK_OF}, [connect(0)]
        for keys in KEYS:
            self.announce(0, keys, draw)
        assert wait_for(self.peers[0].acknowledged, 60)
        time.sleep(2)
        self.peers += [connect(n) for n in range(1, CLIENTS)]

    def announce(self, index, keys, draw):
        path, sent = new_path(self.peers[index], keys, draw)
        if SPOIL == "content":
            path.attributes[1] = b"\3"
        for key in keys:
            self.held[key][index] = path
        self.peers[index].send(sent)

    def withdraw(self, index, keys):
        for key in keys:
            self.held[key].pop(index, None)
        if SPOIL != "table":
            self.peers[index].send(self.peers[index].withdrawal(keys))

    def ranked(self, key):
        refused = struct.pack("!HH", 1, self.rules["drop"])
        return sorted((it for it in self.held[key].values() if it.attributes.get(8, b"")[:4] != refused), reverse=True)

    def wrong(self, peer, ranking):
        for key, paths in ranking.items():
            tag = 200 + self.rules["out"] if BLOCK_OF[key] % 2 else 100 + self.rules["in"]
            due = sorted((it.version, tag) for it in paths[: 1 + peer.add_path] if it.source != peer.index)
            if sorted((version_of(it), tag_of(it)) for it in list(peer.table.get(key, {}).values())) != due:
                return key, due

    def every(self, seconds, draw):
        end = now() + draw.expovariate(1 / seconds)
        while self.busy and now() < end:
            time.sleep(min(0.1, max(0, end - now())))
        return self.busy

    def churn(self, draw):
        while self.every(1 / RATE, draw):
            block = draw.randrange(12 if draw.random() < 0.3 else BLOCKS)
            keys = KEYS[block] if draw.random() < 0.6 else draw.sample(KEYS[block], draw.randint(1, len(KEYS[block])))
            with self.lock:
                if not self.peers[index := draw.choice(SOURCES[block])].ended:
                    self.announce(index, keys, draw) if draw.random() < 0.7 else self.withdraw(index, keys)

    def policy(self, draw):
        while self.every(float(ENV("PACE", 6)), draw):
            knob = draw.choice(list(FIRST))
            self.rules[knob] = (self.rules[knob] + draw.choice([1, 2])) % 3
            with open(f"{self.lab.files}/next.toml", "w") as file:
                file.write(render(self.rules) + self.tail)
            words = "timeout", "5", STRATUS, "config", "apply", "--force", file.name
            if not wait_for(lambda words=words: not self.lab.on(draw.randrange(NODES), *words).returncode or time.sleep(0.3), 60):
                complain("no change", str(self.rules))
            say("policy", self.rules)
            COUNTS["changes"] += 1

    def refresh(self, draw):
        while self.every(1, draw):
            it, family = draw.choice(self.peers), draw.choice(FAMILIES)
            it.asked.add(family)
            it.refresh(family)

    def reconnect(self, draw):
        while self.every(2, draw):
            index = draw.randrange(SLEEPERS + 1, CLIENTS)
            if self.peers[index].ended:
                continue
            with self.lock:
                self.peers[index].hang_up(draw.random() < 0.5)
                for paths in self.held.values():
                    paths.pop(index, None)
            time.sleep(draw.choice([0.1, 1]))
            self.peers[index] = connect(index)
            COUNTS["reconnections"] += 1

    def stall(self, draw):
        while self.every(0.5, draw):
            it = self.peers[draw.randrange(1, SLEEPERS + 1 if SLEEPERS and draw.random() < 0.5 else CLIENTS)]
            it.reads, it.rate = it.index > SLEEPERS and draw.random() < 0.75, draw.choice([0, 0, 20_000])

    def hiccups(self, draw):
        """Holds up a thread, or a connection between two nodes, too briefly for any remedy. That widens every race."""
        while self.every(0.4, draw):
            node, other = draw.sample(range(NODES), 2)
            if draw.random() < 0.4 and not DELAY:
                scope = [str(node), "port=nodes", f"with={other}", f"connection={draw.randrange(4)}"]
                for ms, rest in (draw.choice([20, 60, 120]), 1), (0, 0):
                    subprocess.run([LAB, "fault", "delay", str(ms), *scope], capture_output=True, check=False)
                    time.sleep(rest)
                continue
            self.hold_thread(node, draw.choice([0.02, 0.1, 0.3, 0.5]), draw)

    def hold_thread(self, node, seconds, draw, pids=None):
        with contextlib.suppress(OSError, KeyError, IndexError):
            threads = threads_of((pids or self.lab.pids())[node])
            tid = draw.choice([tid for tid, name in threads.items() if name.startswith(("worker", "sender"))])
            go_on = freeze(tid)
            time.sleep(seconds)
            if go_on():
                os.waitpid(tid, 0x40000000)

    def nap(self, node, may_overlap, draw):
        """Has a node suspended by a false alarm. The next fault comes while it lags, or as soon as it counts as whole."""
        pids = self.lab.pids()
        os.kill(pid := int(pids.pop(node)), signal.SIGSTOP)
        # So the others' threads learn of it at different times.
        held = [background(self.hold_thread, it, draw.uniform(0.08, 0.3), draw, pids) for it in pids]
        time.sleep(draw.uniform(0.07, 0.13))
        os.kill(pid, signal.SIGCONT)
        for it in held * draw.randrange(2):
            it.join()
        if not may_overlap:
            wait_for(lambda: (it := cluster(self.lab)) and it["settled"] and not it["degraded"], 60)

    def fail(self, kind, node, draw):
        began, fault = now(), self.lab.fault
        if not settle(self.lab, 90):
            complain("unsettled", str(cluster(self.lab))[:2000])
        settled, other = now() - began, draw.choice([n for n in range(NODES) if n != node])
        time.sleep(draw.choice([0, 0.5, 2]))
        members = metric(self.lab, node, "streaming_sessions")
        say(kind, node, f"(settled in {settled:.1f} s; it has {members} members and {metric(self.lab, node, 'standby_shards')} standby shards)")
        COUNTS.update({"faults": 1, "members hit": int(members or 0)})
        pair = draw.sample([n for n in range(NODES) if n != other], 1 if DELAY else NODES // 2)
        begin, end = {
            "kill": (["kill", node], ["restart", node]),
            "crash": (["crash", node], ["restart", node]),
            "pause": (["pause", node], ["resume", node]),
            "blip": (["pause", node], ["resume", node]),
            "partition": (["partition", node], ["heal"]),
            "one-way": (["cut-one-way", node, other], ["heal"]),
            "drain": (["drain", node], ["undrain", node]),
            "term": (["term-restart", node], None),
            "twice": (["crash", node], ["restart", node]),
            "peer-link": (["down-peer-link", node], ["heal"]),
            "loss": (["lose", 3, "all", "port=peers", "way=both"], ["heal"]),
            "leader": (["partition", "leader"], ["heal"]),
            "zone": (["partition", f"zone:{node % 3}" if DELAY else node], ["heal"]),
            "narrow": (["throttle", 4, node, "port=nodes"], ["heal"]),
            "pair": (["crash", *pair], ["restart", *pair]),
        }[kind]
        if is_uneven := "uneven" not in WITHOUT and draw.random() < 0.6:
            # One survivor then lacks the last passes, routes or entries of the log.
            ends = draw.choice([(node, other), (node, other), (other, node)])
            scope = ends[0], "port=nodes", f"with={ends[1]}", f"connection={draw.randrange(4)}"
            fault("delay", draw.choice([100, 300]), *scope)
            time.sleep(0.2)
        if "naps" not in WITHOUT and draw.random() < 0.7:
            self.nap(other, kind in ("kill", "crash", "pause", "blip", "drain") and NODES == 5 and draw.random() < 0.7, draw)
        fault(*begin)
        time.sleep(draw.uniform(0.05, 0.6) if kind in ("blip", "one-way", "twice") else draw.choice([0.1, 0.5, 2]))
        if kind == "twice":
            fault("pause", other)
            time.sleep(draw.uniform(0.1, 1))
            fault("resume", other)
        if end:
            fault(*end)
        if is_uneven:
            fault("heal")
        if is_uneven or end == ["heal"]:
            spread(self.lab, DELAY)
        time.sleep(0.5)

    def converge(self, name):
        quiet, ranking = now(), {key: self.ranked(key) for key in BLOCK_OF}

        def unfinished(it):
            return not it.ended and (len(it.whole) < 3 or it.stale or it.asked or self.wrong(it, ranking))

        for it in self.peers:
            wait_for(lambda it=it: it.ended or it.acknowledged(), 30)
        wait_for(lambda: time.sleep(0.3) or not any(map(unfinished, self.peers)), 30)
        for it in filter(unfinished, self.peers):
            if wrong := self.wrong(it, ranking):
                it.blame(f"wrong table after {name}", *wrong)
            else:
                complain("no end marker", f"{it.address}: whole {it.whole}, in {list(it.stale)}, asked {it.asked}")
        say(f"{name}: right after {now() - quiet:.1f} s")

    def play(self, draw):
        for keys, sources in zip(KEYS, SOURCES):
            for index in draw.sample(sources, 3):
                self.announce(index, keys, draw)
        self.busy = True
        jobs = [it for it in (self.churn, self.policy, self.refresh, self.reconnect, self.stall, self.hiccups) if it.__name__ not in WITHOUT]
        threads = [background(it, random.Random(draw.random())) for it in jobs]
        for node in draw.sample(range(NODES), NODES) + draw.choices(range(NODES), k=7 - NODES):
            self.fail(draw.choice(FAULTS), node, draw)
        self.busy = False
        for it in threads:
            it.join()
        for it in self.peers:
            it.reads, it.rate = True, 0
        self.converge("churn")
        for _ in range(0 if FOUND else 2):
            for key in BLOCK_OF:
                if index := self.ranked(key)[0].source:
                    self.withdraw(index, [key])
            self.converge("withdrawing the best")
        for it in self.peers:
            if it.ended:
                complain("session", f"{it.address} ({it.index}) at {(it.ended_at or now()) - T0:.1f}: {it.ended}")
        say(dict(COUNTS))


def check(lab):
    say(f"seed {SEED}: {NODES=} {THREADS=} {FLAGS} {RATE=} {HOLD=} {SIGNED=} {MSS=} {DELAY=} {SLEEPERS=}", time.strftime("%T"))
    forks = multiprocessing.get_context("fork")
    compared, differing = forks.Value("q"), forks.Value("q")
    tap = forks.Process(target=capture, args=(compared, differing))
    tap.start()
    threading.excepthook = lambda it: (threading.__excepthook__(it), complain("exception", repr(it.exc_value)))
    try:
        spread(lab, DELAY)
        assert settle(lab)
        world = World(lab, draw := random.Random(SEED))
        for _ in range(ROUNDS):
            if not FOUND:
                world.play(draw)
        assert tap.is_alive()
    finally:
        tap.kill()
    say(compared.value, "bytes were sent again, and compared;", len(lab.log("suspending a node")), "suspensions")
    if differing.value:
        complain("broken stream", f"{differing.value} segments differ from what was sent before")
    if refused := refused_by_the_kernel():
        complain("bad segments", str(refused))
    for it in lab.log("panic"):
        complain("panic", it[:300])
    print(*[it[:260] for it in lab.log("ERROR|afresh|giving up|quarantin")[:8]], sep="\n")
    return [f"{COUNTS[kind]} times {kind}: {text}" for kind, text in FOUND.items()]


if __name__ == "__main__":
    run_lab(check, render(FIRST), NODES, ["--threads", THREADS, *FLAGS], seconds=100 + 150 * ROUNDS)
