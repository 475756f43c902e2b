#!/usr/bin/env python3
"""output_is_exact.py SEED [ROUNDS]: clients lag, refresh and reconnect while routes and policy change and each node fails in turn.

Unlike history.py, this excuses no repeat and no withdrawal of what a peer lacks, whatever the input did. It also checks that no path
steps back, that a prefix which always had a path is never missing, that each end marker comes, that the tables end up right,
and that a fault with quiet input causes no UPDATE. Routes return under other origins and route targets.

WITHOUT=a,b leaves out some of: faults, policy, refresh, reconnect, lag, churn, flap, moves. NODES, THREADS, BLOCKS (of SIZE prefixes),
PAD (bytes), RATE (changes a second), PACE (seconds between changes of policy) and the other settings below override the draw.
DELAY (ms, one way) puts the nodes into three zones, between which an offer fills over several steps.
The released program f675947c is the control: it fails."""

import collections
import contextlib

from speakers import *

ENV, now = os.environ.get, time.monotonic
SEED, ROUNDS = int(sys.argv[1]), int(sys.argv[2]) if sys.argv[2:] else 2
setting = random.Random(SEED)
HOLD, FAMILIES, WITHOUT = 60, (V4, VPN), ENV("WITHOUT", "").split(",")


def drawn(name, options):
    return int(ENV(name, setting.choice(options)))


NODES, THREADS, BLOCKS = drawn("NODES", [3, 3, 4, 5]), drawn("THREADS", [1, 2]), drawn("BLOCKS", [1500, 4000])
PAD, RATE, ORIGINS = drawn("PAD", [300, 1500]), drawn("RATE", [10, 100, 600]), drawn("ORIGINS", [2, 30, 3000])
GROUPS = {"plain": "", "two": "add_path.send = 2\n", "paris": 'location = "paris"\n', "mesh": "", "p": "", "q": "", "r": ""}
# These groups differ only in a filter, so they share an encoder.
FILTERED = {"p": 0, "q": 1, "r": 2}
# The earlier source wins. The last one is a non-client, so its routes are hidden from `mesh`.
SOURCES = ["198.18.1.1", "198.19.0.2", "198.19.4.200"]
SIZE, CLIENTS = int(ENV("SIZE", 3)), int(ENV("CLIENTS", 14))
DELAY = int(ENV("DELAY", 0))
KEYS = [[route(FAMILIES[n % 2], f"{16 + n % 3}.{n % 251}.{n // 251}.{i}/32", n % 7) for i in range(SIZE)] for n in range(BLOCKS)]
if CROWDED := drawn("CROWDED", [0, 0, 1]):
    # Thousands of route distinguishers have the same prefix, and so next to the same position.
    KEYS[1::2] = [[route(VPN, f"{16 + n % 3}.0.0.0/24", SIZE * n + i) for i in range(SIZE)] for n in range(1, BLOCKS, 2)]
# HARSH strikes as soon as the cluster has settled, and at several nodes. With SHARED, two sources often have one next hop.
HARSH, SHARED = drawn("HARSH", [0, 1]), int(ENV("SHARED", 1))
# HERD puts all clients into two groups, so that they follow each other. With LATE, the VPN table is empty until the first fault.
HERD, LATE = drawn("HERD", [0, 1]), drawn("LATE", [0, 0, 1])
BLOCK_OF = {key: n for n, keys in enumerate(KEYS) for key in keys}
FOUND, COUNTS, FLOORS = {}, collections.Counter(), collections.defaultdict(dict)


def is_kept(block):
    """The last source never withdraws it, and no policy refuses it."""
    return block % 3 == 0 and not (LATE and block % 2)


def render(rules):
    text = ROUTER
    text += f'[igp.location.paris]\ncosts = {{ "198.19.0.2" = {rules["cost"]}, "198.19.4.200" = 5 }}\n'
    common = f'hold_time = {HOLD}\nfamilies = ["ipv4", "vpnv4"]\n'
    for n, (name, more) in enumerate({"feed": "", **GROUPS}.items()):
        role = "non-client" if name == "mesh" else "client"
        text += f'[group.{name}]\nrole = "{role}"\n{common}export = "{name if name in FILTERED else "out"}"\n{more}'
        text += f'[[peer]]\naddress = "198.19.{n}.0/24"\ngroup = "{name}"\n'
    text += f'[group.outside]\nrole = "ebgp"\n{common}import = "in"\nexport = "out"\n'
    text += '[[peer]]\naddress = "198.18.1.0/24"\ngroup = "outside"\n'

    def term(policy, name, first, then):
        return f'[[policy.{policy}.term]]\nname = "{name}"\nmatch = {{ prefix = ["{first}.0.0.0/8 le 32"] }}\nthen = {{ {then} }}\n'

    text += '[policy.in]\ndefault = "accept"\n' + term("in", "tag", 16, f'add_community = ["65000:{100 + rules["in"]}"]')
    for name in "out", *FILTERED:
        text += f'[policy.{name}]\ndefault = "accept"\n' + term(name, "tag", 17, f'add_community = ["65000:{200 + rules["out"]}"]')
        text += term(name, "drop", 18, 'action = "reject"') * (rules["drop"] == FILTERED.get(name, 1))
    return text


def complain(kind, text):
    COUNTS[kind] += 1
    if COUNTS[kind] <= 3:
        say("!!", kind, text)
        FOUND.setdefault(kind, text)


class Told:
    """Stands in for one of a Speaker's lists, so that a marker is judged at its place in the stream."""

    def __init__(self, action):
        self.append = action


class Client(Speaker):
    def __init__(self, address, habit="prompt"):
        self.habit, self.floor, self.whole, self.stale, self.asked = habit, FLOORS[address], set(), {}, set()
        self.group = ["feed", *GROUPS][int(address.split(".")[2])] if address.startswith("198.19.") else "outside"
        self.story = collections.defaultdict(lambda: collections.deque(maxlen=6))
        self.sees_kept = self.group != "mesh" and address not in SOURCES
        super().__init__(
            address, FAMILIES, HOLD, add_path=self.group == "two", refresh=True, seen=Client._seen, buffer=16384, patience=15
        )

    def _read(self):
        self.ends_of_rib, self.refreshes = Told(self._end_of_rib), Told(self._refresh)
        super()._read()

    def blame(self, kind, key):
        complain(kind, f"{self.address} ({self.group}, {self.habit}) {key[0]} block {BLOCK_OF[key]}: {list(self.story[key])}")

    def _seen(self, key, path_id, found):
        if self.ended:
            return
        held, stale = self.table.get(key, {}), self.stale.get(key[0], set())
        was_stale = (key, path_id) in stale
        stale.discard((key, path_id))
        tag = found and struct.unpack("!III", found[32])[1:]
        self.story[key].append((round(now() - T0, 2), path_id, tag, found and found.get(8, b"").hex()))
        COUNTS["routes"] += 1
        if found:
            if held.get(path_id) == found and not was_stale:
                self.blame("repeat", key)
            if tag[1] < self.floor.get((key, tag[0]), 0):
                self.blame("step back", key)
            self.floor[key, tag[0]] = tag[1]
        elif path_id not in held:
            self.blame("needless withdrawal", key)
        elif len(held) == 1 and self.sees_kept and is_kept(BLOCK_OF[key]):
            self.blame("gap", key)

    def _is_whole(self, family, marker):
        if self.ended:
            return
        COUNTS[marker] += 1
        for key, block in BLOCK_OF.items():
            if self.sees_kept and key[0] == family and is_kept(block) and key not in self.table:
                return self.blame("early " + marker, key)

    def _end_of_rib(self, family):
        if family in self.whole:
            complain("second End-of-RIB", self.address)
        self.whole.add(family)
        self._is_whole(family, "End-of-RIB")

    def _refresh(self, body):
        afi, kind, safi = struct.unpack("!HBB", body)
        family = afi, safi
        if kind == 0 or (kind == 1) == (family in self.stale):
            return complain("stray ROUTE-REFRESH", f"{self.address} {body}")
        if kind == 1:
            self.asked.discard(family)
            self.stale[family] = {(key, it) for key, paths in self.table.items() if key[0] == family for it in paths}
            return
        for key, path_id in self.stale.pop(family):
            del self.table[key][path_id]
            if not self.table[key]:
                del self.table[key]
        self._is_whole(family, "end of refresh")

    def lag(self, draw):
        is_off = self.habit == "stalled" or self.habit == "fitful" and draw.random() < 0.7
        self.reads, self.rate = not is_off, 150_000 * (self.habit == "slow")


def again(old):
    for _ in range(40):
        time.sleep(0.5)
        with contextlib.suppress(OSError):
            return Client(old.address, old.habit)
    complain("no new session", old.address)
    return old


class World:
    def __init__(self, lab):
        self.lab, self.busy, self.version = lab, False, 0
        self.rules, self.last, self.held = dict(FIRST), [{}, {}, {}], [{}, {}, {}]
        self.sources, draw = [Client(it) for it in SOURCES], random.Random(SEED)
        self.clients = []
        for index, it in enumerate(self.sources):
            blocks = [n for n in range(BLOCKS) if (index == 2 or draw.random() < 0.5) and not (LATE and n % 2)]
            it.send(b"".join(self.announce(index, n, draw) for n in blocks))
        assert wait_for(lambda: time.sleep(0.3) or not self.wrong(self.sources[1]), 90), "the table did not load"
        habits = ["prompt", "slow", "fitful", "stalled"]
        for n in range(CLIENTS):
            self.clients.append(Client(f"198.19.{1 + (n % 2 if HERD else n % 7)}.{n + 1}", draw.choice(habits)))

    def announce(self, index, block, draw):
        """A new path, or sometimes the very same that the source had last."""
        source = self.sources[index]
        if block not in self.last[index] or draw.random() < 0.6:
            self.version += 1
            origin = 100 + (block if "moves" in WITHOUT else draw.randrange(9999)) % ORIGINS
            more = attribute(0xC0, 16, struct.pack("!HHI", 2, 65000, origin))
            more += attribute(0xC0, 32, struct.pack("!III", 65000, index, self.version)) + attribute(0xC0, 200, bytes(PAD))
            sent = source.announcement(KEYS[block], more, index + 1 + (index > 0))
            if SHARED and index == 1 and block % 5 < 3:
                sent = sent.replace(source.id, self.sources[0].id)
            hop = struct.pack("!I", 63000)
            self.last[index][block] = self.version, sent.replace(hop + b"\x40", struct.pack("!I", origin) + b"\x40").replace(
                hop + b"\xc0\x10", struct.pack("!I", origin) + b"\xc0\x10"
            )
        self.held[index][block], sent = self.last[index][block]
        return sent

    def wrong(self, peer):
        for block, keys in enumerate(KEYS):
            due = [(i, held[block]) for i, held in enumerate(self.held) if block in held]
            # The first two sources may share a next hop, and then the third is the better backup.
            due = due[::2] if SHARED and block % 5 < 3 and len(due) == 3 else due
            due = due[: 1 + peer.add_path]
            due = [it for it in due if SOURCES[it[0]] != peer.address and (it[0], peer.group) != (2, "mesh")]
            due *= not (block % 3 == 2 and self.rules["drop"] == FILTERED.get(peer.group, 1))
            tags = [[100 + self.rules["in"]] * (i == 0 and block % 3 == 0) + [200 + self.rules["out"]] * (block % 3 == 1) for i, _ in due]
            due = [(it, b"".join(struct.pack("!HH", 65000, n) for n in tag)) for it, tag in zip(due, tags)]
            for key in keys:
                if sorted((struct.unpack("!III", it[32])[1:], it.get(8, b"")) for it in list(peer.table.get(key, {}).values())) != due:
                    return key

    def churn(self, draw):
        hot = draw.sample(range(BLOCKS), 30)
        while self.busy:
            for _ in range(RATE // 10):
                block, index = draw.choice(hot) if draw.random() < 0.3 else draw.randrange(BLOCKS), draw.randrange(3)
                block -= block % 2 * (LATE and not COUNTS["faults"])
                gone = [index] if draw.random() < 0.4 else [0, 1, 2] if draw.random() < 0.4 else []
                for n in gone:
                    if (n < 2 or not is_kept(block)) and self.held[n].pop(block, None):
                        self.sources[n].send(self.sources[n].withdrawal(KEYS[block]))
                if len(gone) != 1 and draw.random() < 0.8:
                    self.sources[index].send(self.announce(index, block, draw))
            time.sleep(0.1)
            if draw.random() < 0.01 and "flap" not in WITHOUT:
                self.flap(draw.randrange(2), draw)

    def flap(self, index, draw):
        say("source", index, "flaps")
        blocks, self.held[index] = list(self.held[index]), {}
        self.sources[index].hang_up(True)
        self.sources[index] = again(self.sources[index])
        self.sources[index].send(b"".join(self.announce(index, n, draw) for n in blocks))

    def policy(self, draw):
        pace = float(ENV("PACE", draw.choice([0.5, 3, 8])))
        while time.sleep(draw.expovariate(1 / pace)) or self.busy:
            knob = draw.choice(list(FIRST))
            self.rules[knob] = (self.rules[knob] + draw.choice([1, 2])) % 3
            with open(f"{self.lab.files}/next.toml", "w") as file:
                file.write(render(self.rules) + self.tail)
            for _ in range(60):
                done = self.lab.on(draw.randrange(NODES), "timeout", "10", STRATUS, "config", "apply", "--force", file.name)
                if not done.returncode:
                    break
                time.sleep(0.3)
            else:
                complain("no change", done.stderr)
            say("policy", self.rules)

    def refresh(self, draw):
        while time.sleep(draw.expovariate(0.5)) or self.busy:
            it, family = draw.choice(self.clients), draw.choice(FAMILIES)
            it.asked.add(family)
            it.refresh(family)

    def reconnect(self, draw):
        while time.sleep(draw.expovariate(0.3)) or self.busy:
            n = draw.randrange(len(self.clients))
            if (old := self.clients[n]).habit != "stalled" and not old.ended:
                old.hang_up(True)
                self.clients[n] = again(old)
                self.clients[n].lag(draw)

    def lag(self, draw):
        while self.busy:
            for it in self.clients:
                it.lag(draw)
            time.sleep(draw.choice([0.05, 0.3, 1.5]))

    def fail(self, node, draw):
        began = now()
        if not settle(self.lab, 90):
            complain("unsettled", str(cluster(self.lab))[:900])
        begin, end = draw.choice([("kill", "restart"), ("crash", "restart"), ("pause", "resume"), ("partition", "heal")])
        # Five nodes survive two faults at once, and any cluster survives a pause of all.
        nodes = {node, draw.randrange(NODES)} if HARSH and NODES == 5 else {node}
        if HARSH and begin == "pause":
            nodes = draw.sample(range(NODES), draw.choice([NODES - 1, NODES]))
        elif HARSH and begin == "partition":
            begin, end = draw.choice([("drain", "undrain"), ("term-restart", None), ("kill", "wipe-restart")])
            nodes = {node}
        say(begin, nodes, f"(settled in {now() - began:.1f} s)")
        self.lab.fault(begin, *nodes)
        time.sleep(draw.choice([0.2, 2, 3]))
        if end:
            self.lab.fault(end, *[*nodes] * (end != "heal"))
        spread(self.lab, DELAY)
        time.sleep(1)
        COUNTS["faults"] += 1

    def play(self, draw):
        self.busy = True
        jobs = [it for it in (self.churn, self.policy, self.refresh, self.reconnect, self.lag) if it.__name__ not in WITHOUT]
        threads = [background(it, random.Random(draw.random())) for it in jobs]
        for node in draw.sample(range(NODES), NODES):
            time.sleep(0.1 if HARSH else 3)
            if "faults" not in WITHOUT:
                self.fail(node, draw)
        self.busy = False
        for it in threads:
            it.join()
        say("quiet")
        everyone = self.clients + self.sources
        for it in everyone:
            it.reads, it.rate = True, 0
        quiet = now()

        def unfinished(it):
            return not it.ended and (len(it.whole) < 2 or it.stale or it.asked or self.wrong(it))

        wait_for(lambda: time.sleep(0.5) or not any(map(unfinished, everyone)), 60)
        for it in filter(unfinished, everyone):
            if key := self.wrong(it):
                it.blame("wrong table", key)
            else:
                complain("no end marker", f"{it.address} ({it.habit}): whole {it.whole}, in {list(it.stale)}, asked {it.asked}")
        say(f"right after {now() - quiet:.1f} s", dict(COUNTS))
        if "faults" not in WITHOUT:
            time.sleep(2)
            before = [it.updates for it in everyone]
            self.fail(draw.randrange(NODES), draw)
            settle(self.lab, 90)
            if noisy := {it.address: it.updates - n for it, n in zip(everyone, before) if it.updates != n}:
                complain("UPDATEs with quiet input", str(noisy))
        for it in everyone:
            if it.ended:
                complain("session", f"{it.address} ({it.habit}) at {it.ended_at - T0:.1f}: {it.ended}")


def check(lab):
    say(f"seed {SEED}: {NODES=} {THREADS=} {BLOCKS=} {PAD=} {RATE=} {ORIGINS=} {CROWDED=} {HARSH=} {HERD=} {LATE=}", time.strftime("%T"))
    begin_far_apart(lab, DELAY)
    world, draw = World(lab), random.Random(SEED)
    with open(f"{lab.files}/stratus.toml") as file:
        world.tail = file.read().split(render(FIRST))[1]
    for _ in range(ROUNDS):
        if not FOUND:
            world.play(draw)
    print(*[it[:260] for it in lab.log("panic|ERROR|afresh|giving up|stopped reading")[:8]], sep="\n")
    return [f"{COUNTS[kind]} times {kind}: {text}" for kind, text in FOUND.items()]


FIRST = {"in": 0, "out": 0, "drop": 0, "cost": 0}
if __name__ == "__main__":
    run_lab(check, render(FIRST), NODES, ["--threads", THREADS, *["--zones", 3] * bool(DELAY)], seconds=150 + 150 * ROUNDS)
