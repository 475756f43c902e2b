#!/usr/bin/env python3
"""`kept_routes_at_random.py SEED [ROUNDS]`: peers that keep routes through graceful restarts, against a model.

Five sources and seven clients, in three families, keep their tables from one session to the next. Sources churn, hand prefixes
over, restart and refresh. Clients stall, crawl, refresh and reconnect. Import policy changes. Each round adds one of SCENES:

  node      nodes are killed, paused, cut off or stopped, and return with the same, an old or an empty disk
  power     all nodes lose power, peers and the RTR cache return one by one, and a node may fail during the deferral
  survivor  the same, but one node goes on running
  frozen    all links between the nodes are cut until the peers time out
  outage    all peers are cut off beyond the gateway until they time out, and a node may fail meanwhile or afterwards
  minority  no node has a majority for three seconds
  upgrade   the sessions move to a second cluster, whose program is EARLIER_BIN if that is set

The checks:

  gap      a client loses a prefix that always had a path, by a withdrawal or at End-of-RIB
  worse    it is sent another source's path although the best never left, or an RPKI-invalid one
  back     a source's version, or the configuration, goes back for a prefix
  repeat   a prefix without input is sent twice, or one that the client lacks is withdrawn
  cut      news from after a cut is sent while there is no majority
  session  a session ends that nobody ended
  final    30 s after the input, a table differs from the model's, or an End-of-RIB is missing

SPOIL=NAME falsifies the record, to show that this check can fail. SCENES, WITHOUT (actions), NODES, PREFIXES, BUDGET, RPKI and
THREADS override the draw. With SCENES=power, the program FIRST_BIN runs until the first loss of power.
"""

import collections
import fcntl
import os
import random
import signal
import socket
import struct
import sys
import termios
import threading
import time

from common import SERVICE, STRATUS, attribute, background, message, update
from plant import Cache, Cluster, network, socket_on, until
from speakers import V4, V6, VPN, say, split_attributes
from wiring import main

ENV, now = os.environ.get, time.monotonic
SEED, ROUNDS = int(sys.argv[1]), int(sys.argv[2]) if sys.argv[2:] else 4
draw = random.Random(SEED)
drawn = lambda name, options: type(options[0])(ENV(name, draw.choice(options)))
NODES, PREFIXES, BUDGET = drawn("NODES", [3, 3, 5]), drawn("PREFIXES", [3000, 12000, 30000]), drawn("BUDGET", [256, 1024])
RPKI, THREADS, PAD = drawn("RPKI", [0, 1]), drawn("THREADS", ["1", "2", "3"]), drawn("PAD", [0, 0, 100])
SCENES, WITHOUT = ENV("SCENES", "node,power,survivor,frozen,outage,minority,upgrade,upgrade").split(","), ENV("WITHOUT", "").split(",")
FAMILIES, HOLD_S, SOURCES, SPOIL = (V4, V6, VPN), 9, 5, ENV("SPOIL")
# These sources have no graceful restart.
PLAIN = random.Random(SEED + 1).choice([(), (0, 3), (1, 2, 4), range(5)])
WIDTH = {V4: 4, V6: 7, VPN: 15}
found, counts = [], collections.Counter()


class World:
    """`lenient`: a source may be away while routes flow. `sessions_may_end`: in an outage."""

    config, era, busy, lenient, sessions_may_end, cut_era = 0, 1, False, True, False, None


class Block:
    """Prefixes that change together. `have` maps a source to its version. `still` and `solid` ones keep their sources."""

    def __init__(self, kind, family, first, size):
        self.kind, self.family, self.first, self.lock = kind, family, first, threading.Lock()
        tails = [((16 << 16) + n).to_bytes(3, "big") for n in range(first, first + size)]
        head = {V4: b"\x18", V6: b"\x30\x24\0\0", VPN: b"\x70\0\1\1" + struct.pack("!HHI", 0, 65000, first % 5)}[family]
        self.keys, self.salt = [head + it for it in tails], draw.choice([0, 1, first])
        self.have = dict.fromkeys(draw.sample(range(SOURCES), 1 if kind == "hand" else draw.choice([1, 1, 2, 3])), 1)
        # A ROA for the second source's origin makes all others invalid.
        self.only = sorted(self.have)[1] if RPKI and family == V4 and kind == "still" and len(self.have) > 1 and first % 2 else None

    def ranking(self):
        return sorted(it for it in self.have.items() if self.only in (None, it[0]))


BLOCKS, at = [], 0
while at < PREFIXES:
    BLOCKS.append(Block(draw.choice(["still", "still", "solid", "hand", "free"]), draw.choice([V4, V4, V6, VPN]), at, draw.choice([1, 1, 3, 10, 40])))
    at += len(BLOCKS[-1].keys)
BLOCK_OF = {key: it for it in BLOCKS for key in it.keys}
OF_KIND = {kind: [it for it in BLOCKS if it.kind == kind] for kind in ("still", "solid", "hand", "free")}


def complain(check, text):
    counts[check] += 1
    if counts[check] <= 3:
        say(f"!! {check}: {text}")
        found.append(f"{check}: {text}")


def marker(family):
    return update() if family == V4 else update(attribute(0x80, 15, struct.pack("!HB", *family)))


class Peer:
    """It connects again whenever its session has ended, but not before `returns_at`."""

    is_graceful = True

    def __init__(self, address, add_path=False):
        self.address, self.add_path, self.lock, self.draw = address, add_path, threading.RLock(), random.Random(f"{SEED}{address}")
        self.socket, self.returns_at, self.restarting, self.rate, self.stalled_until, self.ends = None, 0, False, 0, 0, set()
        self.delay_s, self.hung_up, self.up_at = 0, None, 0
        background(self._run)
        background(self._keep_alive)

    def send(self, data, on=None):
        with self.lock:
            on, data = on or self.socket, memoryview(data)
            while data and on and on is self.socket:
                try:
                    data = data[on.send(data) :]
                except TimeoutError:
                    pass
                except OSError:
                    return False
            return not data

    def is_acknowledged(self, on):
        try:
            return on is self.socket and not struct.unpack("i", fcntl.ioctl(on, termios.TIOCOUTQ, bytes(4)))[0] and on.getpeername()
        except (OSError, ValueError):
            return False

    def hang_up(self, seconds):
        self.returns_at, self.hung_up = now() + seconds, self.socket

    def _keep_alive(self):
        while True:
            time.sleep(1)
            self.send(message(4))

    def _open(self):
        caps = b"".join(struct.pack("!BBHBB", 1, 4, afi, 0, safi) for afi, safi in FAMILIES) + bytes([2, 0, 70, 0]) + struct.pack("!BBI", 65, 4, 65000)
        if self.is_graceful:
            caps += struct.pack("!BBH", 64, 14, 300 | 0x4000 | 0x8000 * self.restarting) + b"".join(struct.pack("!HBB", *it, 0x80) for it in FAMILIES)
        caps += (bytes([69, 12]) + b"".join(struct.pack("!HBB", *it, 1) for it in FAMILIES)) * self.add_path
        head = struct.pack("!BHH4s", 4, 65000, HOLD_S, socket.inet_aton(self.address))
        return message(1, head + bytes([len(caps) + 2, 2, len(caps)]) + caps) + message(4)

    def _run(self):
        while True:
            time.sleep(0.2)
            if now() < self.returns_at:
                continue
            with socket_on("p") as sock:
                sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 32768)
                sock.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
                sock.bind((self.address, 0))
                sock.settimeout(0.5)
                try:
                    sock.connect((SERVICE, 179))
                    sock.sendall(self._open())
                    sock.settimeout(0.1)
                    why = self._read(sock)
                except OSError as error:
                    why = repr(error)
                if self.socket is sock:
                    self.socket, self.ends = None, set()
                    if self.hung_up is not sock and not World.sessions_may_end:
                        complain("session", f"{self.address} lost its session: {why}")
                    self.lost()

    def _read(self, sock):
        data, heard = b"", now()
        while self.hung_up is not sock:
            if now() < self.stalled_until:
                heard = time.sleep(0.05) or now()
                continue
            try:
                more = sock.recv(self.rate // 20 or 1 << 18)
            except TimeoutError:
                if now() > heard + HOLD_S:
                    return "its hold timer expired"
                continue
            if not more:
                return "the connection closed"
            data, at, heard = data + more, 0, now()
            while len(data) - at >= 19 and len(data) - at >= (size := data[at + 16] << 8 | data[at + 17]):
                kind, body = data[at + 18], data[at + 19 : at + size]
                if data[at : at + 16] != b"\xff" * 16 or size < 19:
                    return complain("session", f"the stream to {self.address} does not parse")
                if kind == 3:
                    return f"NOTIFICATION {body.hex()}"
                if kind == 4 and self.socket is not sock:
                    self.socket, self.up_at = sock, now()
                    self.established(sock)
                elif kind == 2 and (len(body) == 4 or len(body) in (10, 11) and body[5] == 15):
                    self.end_of_rib(V4 if len(body) == 4 else struct.unpack("!HB", body[-3:]))
                elif kind == 2:
                    self.take(body)
                elif kind == 5:
                    self.refresh_marker((body[1], body[3]), body[2])
                at += size
            data = data[at:]
            time.sleep(0.05 * bool(self.rate))

    def end_of_rib(self, family):
        self.ends.add(family)

    def take(self, *_):
        pass

    lost = refresh_marker = take


class Source(Peer):
    def __init__(self, index):
        self.index, self.loaded, self.spread_s, self.defers, self.loaded_at = index, None, 0, False, 0
        self.is_graceful = index not in PLAIN
        super().__init__(f"198.19.0.{index + 1}")

    def is_ready(self):
        return self.socket and self.loaded is self.socket

    def words(self, block):
        field, family, version = b"".join(block.keys), block.family, block.have.get(self.index)
        if version is None:
            return update(withdrawn=field) if family == V4 else update(attribute(0x80, 15, struct.pack("!HB", *family) + field))
        path, hop = [64000 + self.index] * (1 + self.index), socket.inet_aton(self.address)
        head = attribute(0x40, 1, b"\0") + attribute(0x40, 2, struct.pack(f"!BB{len(path)}I", 2, len(path), *path))
        rest = attribute(0x40, 5, struct.pack("!I", 100)) + attribute(0xC0, 16, struct.pack("!HHI", 2, 65000, block.first % 7)) * (family == VPN)
        rest += attribute(0xC0, 32, struct.pack("!III", self.index, version, block.salt)) + attribute(0xC0, 200, bytes(PAD)) * bool(PAD)
        if family == V4:
            return update(head + attribute(0x40, 3, hop) + rest, field)
        hop = (bytes(8) if family == VPN else bytes.fromhex("20010db80002000000000000")) + hop
        return update(attribute(0x80, 14, struct.pack("!HBB", *family, len(hop)) + hop + b"\0" + field) + head + rest)

    def set(self, block, has):
        with self.lock:
            World.era += 1
            if has:
                block.have[self.index] = World.era
            elif block.have.pop(self.index, None) is None:
                return False
            return self.send(self.words(block))

    def omit_some(self, families):
        with self.lock:
            for it in OF_KIND["free"]:
                if it.family in families and self.draw.random() < 0.3:
                    it.have.pop(self.index, None)

    def send_table(self, sock, families):
        blocks = [it for it in BLOCKS if it.family in families]
        self.draw.shuffle(blocks)
        for part in range(20):
            with self.lock:
                if not self.send(b"".join(self.words(it) for it in blocks[part::20] if self.index in it.have), sock):
                    return False
            time.sleep(self.spread_s / 20)
        return sock is self.socket

    def established(self, sock):
        def load():
            until(lambda: not self.defers or len(self.ends) == 3 or sock is not self.socket, 200)
            if self.send_table(sock, FAMILIES) and self.send(b"".join(map(marker, FAMILIES)), sock):
                self.loaded, self.loaded_at, self.restarting, self.defers = sock, now(), False, False

        background(load)

    def restart(self):
        if not self.is_graceful:
            return
        self.restarting, self.spread_s = True, self.draw.choice([0, 0, 2])
        self.hang_up(self.draw.choice([0, 1, 3]))
        until(lambda: not self.socket, 2, 0.01)
        self.omit_some(FAMILIES)

    def refresh(self):
        sock, family = self.socket, self.draw.choice(FAMILIES)
        self.loaded, self.spread_s = None, self.draw.choice([0, 1])
        with self.lock:
            self.send(message(5, struct.pack("!HBB", family[0], 1, family[1])), sock)
            self.omit_some([family])
        if self.send_table(sock, [family]) and self.send(message(5, struct.pack("!HBB", family[0], 2, family[1])), sock):
            self.loaded = sock


class Client(Peer):
    """`rib` maps a prefix to {path id: (source, version, configuration)}. `stale` has the paths that were kept."""

    def __init__(self, address, add_path=False):
        self.rib, self.stale, self.floor, self.refreshes = {}, {it: set() for it in FAMILIES}, {}, set()
        super().__init__(address, add_path)

    def established(self, sock):
        self.send(b"".join(map(marker, FAMILIES)), sock)

    def keep(self, family):
        self.stale[family] = {(key, n) for key, paths in self.rib.items() if BLOCK_OF[key].family == family for n in paths}

    def lost(self):
        self.refreshes = set()
        for it in FAMILIES:
            self.keep(it)

    def refresh(self):
        family = self.draw.choice(FAMILIES)
        self.refreshes.add((family, "asked"))
        self.send(message(5, struct.pack("!HBB", family[0], 0, family[1])))

    def refresh_marker(self, family, subtype):
        if subtype == 1:
            self.refreshes.add((family, "begun"))
            self.refreshes.discard((family, "asked"))
            self.keep(family)
        elif subtype == 2:
            self.flush(family, "EoRR")
            self.refreshes.discard((family, "begun"))

    def end_of_rib(self, family):
        self.flush(family, "End-of-RIB")
        self.ends.add(family)
        self.restarting &= len(self.ends) < 3

    def flush(self, family, how):
        for key, n in list(self.stale[family]):
            self.remove(key, n, how)

    def remove(self, key, n, how):
        block = BLOCK_OF[key]
        self.stale[block.family].discard((key, n))
        if self.rib.get(key, {}).pop(n, None) is None:
            return self.add_path or complain("repeat", f"{self.address} lacked the withdrawn {block.kind} {key.hex()}")
        if not self.rib[key]:
            del self.rib[key]
            # A restarting peer does not wait for the others that are restarting.
            if block.kind != "free" and not (self.restarting and any(sources[it].defers for it in block.have)):
                complain("gap", f"{self.address} lost the {block.kind} {key.hex()} of {block.have} by {how}, {now() - self.up_at:.1f} s into its session")

    def split(self, family, field):
        width = WIDTH[family] + 4 * self.add_path
        for at in range(0, len(field), width):
            key = field[at + 4 * self.add_path : at + width]
            yield (b"\x70\0\1\1" + key[4:] if family == VPN else key), field[at : at + 4 * self.add_path]

    def take(self, body):
        first = 2 + int.from_bytes(body[:2], "big")
        second = first + 2 + int.from_bytes(body[first : first + 2], "big")
        attributes = split_attributes(body[first + 2 : second])
        gone, come = attributes.get(15), attributes.get(14)
        for key, n in self.split(struct.unpack("!HB", gone[:3]), gone[3:]) if gone else self.split(V4, body[2:first]):
            self.remove(key, n, "a withdrawal")
        if 32 not in attributes:
            return
        family, field = (struct.unpack("!HB", come[:3]), come[5 + come[3] :]) if come else (V4, body[second:])
        value = (*struct.unpack("!II", attributes[32][:8]), attributes[8][2] << 8 | attributes[8][3])
        if World.cut_era and value[1] > World.cut_era:
            complain("cut", f"{self.address} got version {value[1]}")
        for key, n in self.split(family, field):
            self.put(key, n, value)

    def put(self, key, n, value):
        block, paths = BLOCK_OF[key], self.rib.setdefault(key, {})
        source, version, config = value
        stale = self.stale[block.family]
        if paths.get(n) == value and (key, n) not in stale and block.kind == "still" and not (self.refreshes or self.add_path or World.lenient):
            complain("repeat", f"{self.address} got the still {key.hex()} again: {value}")
        stale.discard((key, n))
        if block.only not in (None, source):
            complain("worse", f"{self.address} got the invalid {key.hex()} of {source}")
        elif block.kind in ("still", "solid") and not (World.lenient or self.add_path or self.restarting) and source != block.ranking()[0][0]:
            complain("worse", f"{self.address} got {key.hex()} of {source}, and not of {block.ranking()}, {now() - self.up_at:.1f} s into its session")
        floor = self.floor.setdefault(key, [0] * (SOURCES + 1))
        if version < floor[source] or config < floor[SOURCES]:
            complain("back", f"{self.address} got {value} for the {block.kind} {key.hex()} after {floor}")
        paths[n], floor[source], floor[SOURCES] = value, version, config

    def wrong(self):
        if len(self.ends) < 3 or self.refreshes:
            return f"{self.address} has End-of-RIB in {self.ends}, and awaits the refreshes {self.refreshes}"
        for block in BLOCKS:
            due = [(*it, World.config) for it in block.ranking()[: 1 + self.add_path]]
            for key in block.keys:
                if (held := sorted(self.rib.get(key, {}).copy().values())) != due:
                    return f"{self.address} holds {held} for the {block.kind} {key.hex()}, and not {due}"


sources, clients = [], []


def text(head, config):
    rpki = '[rpki]\ncaches = ["10.1.0.100:3323"]\n[[policy.in.term]]\nmatch.rpki = ["invalid"]\nthen.action = "reject"\n' * RPKI
    return f"""{head[0]}deferral_time = 90\n{head[1]}[memory]\nbudget_mib = {BUDGET}
[policy.in]\ndefault = "accept"\n{rpki}[[policy.in.term]]\nthen.add_community = ["65000:{config}"]
[group.clients]\nrole = "client"\nfamilies = ["ipv4", "ipv6", "vpnv4"]\nhold_time = {HOLD_S}\ngraceful_restart = true\nrestart_time = 300
import = "in"\n[[peer]]\naddress = "198.19.0.0/16"\ngroup = "clients"\n[[peer]]\naddress = "198.19.2.0/24"\ngroup = "clients"\nadd_path.send = 2\n"""


def churn(draw):
    while World.busy:
        source = draw.choice(sources)
        for _ in range(draw.choice([1, 1, 1, 5, 200 * (draw.random() < 0.2)]) * bool(source.is_ready())):
            block = draw.choice(OF_KIND[draw.choice(["solid", "free"])])
            if block.kind == "free" or source.index in block.have:
                source.set(block, block.kind == "solid" or draw.random() < 0.5)
        time.sleep(0.01)


def is_saved(source, block):
    sock = source.socket
    return source.is_ready() and source.set(block, True) and until(lambda: source.is_acknowledged(sock) or source.socket is not sock, 20, 0) and source.is_acknowledged(sock)


def hand(draw):
    while World.busy:
        time.sleep(0.005)
        block, heir = draw.choice(OF_KIND["hand"]), draw.choice(sources)
        if is_saved(heir, block):
            for it in sources:
                if it is not heir and it.is_ready():
                    it.set(block, False)


def act(peers, actions, draw, pause):
    actions = [it for it in actions if it not in WITHOUT]
    while actions and not time.sleep(draw.expovariate(1 / pause)) and World.busy:
        peer, action = draw.choice(peers), draw.choice(actions)
        if World.sessions_may_end and action not in ("stall", "crawl") or not peer.socket or len(peer.ends) < 3:
            continue
        counts["did " + action] += 1
        if action == "stall":
            peer.stalled_until = now() + draw.uniform(0.5, 6)
        elif action == "crawl":
            peer.rate = draw.choice([0, 30_000, 200_000])
        elif action == "reconnect":
            peer.hang_up(draw.choice([0, 1]))
        elif action == "ask":
            peer.refresh()
        elif peer.is_ready():
            getattr(peer, action)()


class Operator:
    def __init__(self, net):
        self.net, self.head = net, network(net, NODES)
        self.cache = Cache(net, {(16 << 16) + it.first + n: 64000 + it.only for it in BLOCKS if it.only is not None for n in range(len(it.keys))})
        self.cluster, self.other = Cluster(net, "a", NODES, text(self.head, 0), ENV("FIRST_BIN", STRATUS), threads=THREADS), None
        self.cluster.start()
        assert self.cluster.settle()
        self.cluster.save_disks()

    def change(self, chance):
        if draw.random() < chance and "change" not in WITHOUT:
            World.config += 1
            for _ in range(20):
                status, said = self.cluster.apply(text(self.head, World.config), "--no-wait", "--allow-loss", node=draw.choice(self.cluster.living()), seconds=10)
                if not status:
                    return say("configuration", World.config)
                time.sleep(1)
            raise OSError(said)

    def fail_node(self, chance=1.0):
        if draw.random() >= chance or "fault" in WITHOUT:
            return
        cluster, node, how, disk = self.cluster, draw.randrange(NODES), draw.choice(["kill", "kill", "pause", "cut", "term"]), draw.choice(["same", "old", "empty"])
        seconds = draw.choice([0.1, 0.5, 2, 4])
        say(f"{how} n{node} for {seconds} s, {disk} disk")
        counts["did " + how] += 1
        if how == "cut":
            cluster.cable(node, False), time.sleep(seconds), cluster.cable(node, True)
        elif how == "pause":
            cluster.signal(signal.SIGSTOP, node), time.sleep(seconds), cluster.signal(signal.SIGCONT, node)
        else:
            cluster.kill(node) if how == "kill" else (cluster.signal(signal.SIGTERM, node), cluster.running[node].wait(90))
            time.sleep(seconds), cluster.spoil_disk(node, disk), cluster.start(node)
        self.settle()

    def settle(self):
        if not self.cluster.settle():
            complain("final", f"the cluster does not settle: {self.cluster.do('show', 'cluster')[1]}")

    def node(self):
        for _ in range(2):
            time.sleep(draw.uniform(0.5, 3))
            self.change(0.4)
            self.fail_node()

    def minority(self):
        World.cut_era = World.era if SPOIL == "cut" else None
        time.sleep(2)
        self.net.sh(None, ";".join(f"ip link set n{i}-eth0 nomaster" for i in range(NODES)))
        World.cut_era = World.era
        time.sleep(3)
        World.cut_era = None
        self.net.sh(None, ";".join(f"ip link set n{i}-eth0 master inner" for i in range(NODES)))
        self.settle()
        time.sleep(2)

    def keep_all_away(self):
        World.sessions_may_end = True
        until(lambda: all(it.is_ready() for it in sources) and all(it.socket and not it.hung_up is it.socket for it in clients), 20)
        time.sleep(1.5)
        for it in sources + clients:
            it.returns_at = now() + 1000
        if (source := draw.choice(sources)).is_graceful and draw.random() < 0.4:
            say(f"source {source.index} begins a long restart")
            source.hang_up(1000), time.sleep(draw.choice([1, 12]))

    def let_all_return(self, latest_s, may_restart):
        for it in sources + clients:
            it.hang_up(draw.choice([0, 0, draw.uniform(0, latest_s)]))
        for it in sources:
            it.spread_s, it.restarting = draw.choice([0, 0, 1, 3]), may_restart and it.is_graceful and draw.random() < 0.25
            it.defers = it.restarting and draw.random() < 0.5
        say("sources return after", [f"{it.returns_at - now():.0f}+{it.spread_s}{'R' * it.restarting}{'D' * it.defers}" for it in sources])

    def survivor(self):
        self.power(draw.sample(range(NODES), draw.randint(NODES // 2 + 1, NODES - 1)))

    def frozen(self):
        self.keep_all_away()
        self.net.sh(None, ";".join(f"ip link set n{i}-eth0 nomaster" for i in range(NODES)))
        time.sleep(draw.choice([11, 16]))
        for it in sources + clients:
            it.hang_up(1000)
        until(lambda: not any(it.socket for it in sources + clients), 10)
        World.sessions_may_end = False
        self.net.sh(None, ";".join(f"ip link set n{i}-eth0 master inner" for i in range(NODES)))
        self.settle()
        self.resume(draw.choice([2, 5, 20]))

    def power(self, victims=range(NODES)):
        self.keep_all_away()
        self.cluster.kill(*victims)
        if "FIRST_BIN" in os.environ:
            self.cluster.program = STRATUS
        for it in sources + clients:
            it.hang_up(1000)
        until(lambda: not any(it.socket for it in sources + clients), 10)
        World.sessions_may_end, latest_s = False, draw.choice([2, 5, 20])
        self.cluster.spoil_disk(node := draw.choice(victims), disk := draw.choice(["same", "old", "empty"]))
        self.cache.opens_at = now() + (cache_s := draw.choice([0, 0, 5, 20]))
        say(f"{list(victims)} lose power, n{node} has the {disk} disk, and the cache returns after {cache_s} s")
        for it in draw.sample(range(NODES), NODES):
            self.cluster.start(it), time.sleep(draw.choice([0, 0, 0.5]))
        self.settle()
        self.resume(latest_s)

    def resume(self, latest_s):
        self.let_all_return(latest_s, True)
        World.lenient = latest_s > 5 or any(it.defers for it in sources)
        time.sleep(draw.uniform(0, latest_s + 2))
        self.change(0.3)
        self.fail_node(0.7)
        until(lambda: all(it.is_ready() for it in sources), 100)

    def outage(self):
        self.keep_all_away()
        World.lenient = True
        self.net.sh(None, "ip link set r-eth1 nomaster")
        began = now()
        time.sleep(draw.uniform(0, 10))
        self.fail_node(0.4)
        time.sleep(max(0, began + draw.choice([13, 16, 25]) - now()))
        for it in sources + clients:
            it.hang_up(1000)
        until(lambda: not any(it.socket for it in sources + clients), 20)
        self.net.sh(None, "ip link set r-eth1 master far")
        say(f"the outage lasted {now() - began:.0f} s")
        World.sessions_may_end = False
        self.let_all_return(draw.choice([2, 10]), False)
        time.sleep(draw.uniform(0, 6))
        self.change(0.3)
        self.fail_node(0.6)
        until(lambda: all(it.is_ready() for it in sources), 100)

    def upgrade(self):
        if not self.other:
            self.other = Cluster(self.net, "b", NODES, text(self.head, 0), ENV("EARLIER_BIN", STRATUS), 7279, True, THREADS)
        self.other.start()
        assert self.other.settle()
        for _ in range(2):
            time.sleep(draw.uniform(0, 2))
            self.change(0.3)
            status, said = self.cluster.hand_over_to(self.other)
            say(f"{self.cluster.name} to {self.other.name}: {status}:", said.strip().splitlines()[-1] if not status else said[-900:])
            counts["did " + ("refused hand-over" if status else "hand-over")] += 1
            if status:
                break
            self.cluster, self.other = self.other, self.cluster
            self.settle()
            if self.cluster.name == "b":
                self.cluster.save_disks()
            self.fail_node(0.5)
        self.other.kill()


def spoil():
    client, block = clients[0], next(it for it in OF_KIND["still"] if it.only is None)
    key = block.keys[0]
    value = client.rib[key][b""]
    if SPOIL == "gap":
        client.remove(key, b"", "a withdrawal")
    elif SPOIL == "session":
        client.send(b"\0" * 19)
    elif SPOIL == "final":
        block.have[value[0]] += 1
    elif SPOIL != "cut":
        client.put(key, b"", {"worse": (value[0] + 1, *value[1:]), "back": (value[0], 0, value[2]), "repeat": value}[SPOIL])


def converge():
    is_quiet = lambda: all(it.is_ready() and it.is_acknowledged(it.socket) for it in sources) and all(it.socket for it in clients)
    if not until(is_quiet, 100):
        complain("final", "the input is never acknowledged")
    began = now()
    if not until(lambda: not any(it.wrong() for it in clients), 30, 0.3):
        complain("final", next(filter(None, (it.wrong() for it in clients)), "late"))
    return now() - began


def check(net):
    say(f"seed {SEED}: {NODES} nodes, {THREADS} threads, {PREFIXES} prefixes, {BUDGET} MiB, RPKI {RPKI}, padding {PAD}, plain sources {list(PLAIN)}")
    operator = Operator(net)
    sources.extend(map(Source, range(SOURCES)))
    clients.extend([Client(f"198.19.1.{n + 1}") for n in range(6)] + [Client("198.19.2.1", True)])
    converge()
    for number in range(ROUNDS):
        scene, World.busy, World.lenient = draw.choice(SCENES), True, False
        if SPOIL:
            spoil()
        say(f"round {number}: {scene}")
        fresh = lambda: random.Random(draw.random())
        threads = [background(churn, fresh()), background(hand, fresh()), background(act, sources, ["restart", "refresh"], fresh(), draw.choice([0.7, 3]))]
        threads.append(background(act, clients[1:], ["stall", "crawl", "reconnect", "ask"], fresh(), draw.choice([0.3, 2])))
        getattr(operator, scene)()
        counts["did scene " + scene] += 1
        World.busy = False
        for it in threads:
            it.join(60)
        for it in clients:
            it.rate = it.stalled_until = 0
        took = converge()
        held = [sum(v for k, v in it["memory"].items() if k in ("adj_ribs_in_bytes", "shards_bytes", "loc_rib_bytes")) >> 10 for it in operator.cluster.stats()]
        say(f"converged in {took:.1f} s; routes take {held} KiB, the nodes {operator.cluster.memory_mib()} MiB")
        found.extend(net.log("panicked|a bug was")[:1])
        if found:
            break
    say(dict(sorted(counts.items())), "versions:", World.era)
    return found


main(check, 120 + 110 * ROUNDS)
