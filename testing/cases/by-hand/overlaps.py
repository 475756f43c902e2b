#!/usr/bin/env python3
"""overlaps.py [SEED [NODES [ROUNDS]]]: `meetings`, with the pairs that it lacks and a stricter record.

Sources stay away, restart slowly or send ADD-PATH, clients stall through a whole round, commands are refused, and faults
aim at the leader or at a session's owner. The seed also draws the threads, the steering and a delay between the nodes.
Each source has some routes that never change: those are never withdrawn or repeated without a reason, and come before
each End-of-RIB. Clients drop at an EoRR what was not resent, as routers do. ONLY=word,word,word,word fixes the draw.
What bugs 124 and 125 do is overlooked for as long as list.txt calls them open."""

import meetings
from meetings import *

STILL = [range(BLOCKS + 16 * n, BLOCKS + 16 * n + 16) for n in range(4)]
KEYS += [keys_of(block) for blocks in STILL for block in blocks]
KEEPER = {key: n for n, blocks in enumerate(STILL) for block in blocks for key in KEYS[block]}
SURE = [key for key in [*ANCHORED, *KEEPER] if KEEPER.get(key, 3) == 3 and key[0] != V6]
OPEN = re.findall(r"(?m)^(\d+) +open ", open(os.path.join(os.path.dirname(__file__), "../list.txt")).read())
LIMIT = 200 * BLOCKS
setting = random.Random(SEED)
THREADS, DELAY = setting.choice(["1", "2", "1,3,2"]), setting.choice([0, 0, 2, 8])
FLAGS = setting.choice([[], ["--doors", NODES], ["--doors", NODES], ["--racks", 3]])


def rules(plain=rules, **choices):
    more = "add_path.receive = true\n"
    return plain(**choices).replace("[group.feeds]\n", f"[group.feeds]\n{more}max_prefixes = {LIMIT}\n").replace("[group.inside]\n", f"[group.inside]\n{more}")


class Source(Source):
    """The second and third replace a path by one with another id."""

    def connect(self, restarted=False, before_the_end=0):
        with self.lock:
            start, options = time.monotonic(), dict(restart=200 if self.index == 1 else None, add_path=2 * (self.index in (1, 2)))
            self.session, self.is_away = call(SOURCES[self.index], restarted=restarted, **options), False
            # A try that was given up may count as a further restart.
            if not restarted or time.monotonic() - start > 2.9:
                excused.add(self.index)
            self.held, self.ids, self.may_end = {}, {}, False
            self.send_table()
            time.sleep(before_the_end)
            for family in FAMILIES:
                self.session.end_of_rib(family)

    def send_table(self):
        super().send_table()
        tag = attribute(0xC0, 32, struct.pack("!III", 65000, self.index, 0))
        self.held.update(dict.fromkeys(STILL[self.index], 0))
        self.session.send(b"".join(self.session.announcement(KEYS[it], tag, (0, 1, 3, 3)[self.index], 9) for it in STILL[self.index]))

    def change(self, block, announce):
        if not self.session.add_path:
            return super().change(block, announce)
        old = self.ids.pop(block, None)
        self.held.pop(block, None)
        gone = b"" if old is None else self.session.withdrawal(KEYS[block], old)
        if not announce:
            return gone
        self.version = self.held[block] = self.version + 1
        new = self.ids[block] = random.choice([old or 1, random.randrange(1, 5)])
        tag = attribute(0xC0, 32, struct.pack("!III", 65000, self.index, self.version))
        return self.session.announcement(KEYS[block], tag, (0, 1, 3, 3)[self.index], new) + gone * (new != old)

    def churn(self):
        if self.lock.acquire(timeout=0.01):
            if not self.is_away:
                self.session.send(self.change(random.choice(self.blocks), self.index == 3 or random.random() < 0.6))
            self.lock.release()

    def leave(self, keeps_routes, last_words=b""):
        with self.lock:
            if not keeps_routes:
                excused.add(self.index)
            self.session.send(last_words)
            assert wait_for(lambda: self.session.ended or self.session.acknowledged(), 30)
            self.is_away = True
            self.session.hang_up(draw.random() < 0.5)
            self.held = self.held if keeps_routes else {}


class Hook(list):
    def __init__(self, action):
        self.action = action

    def append(self, item):
        super().append(item)
        self.action(item)


class Client(Speaker):
    def __init__(self, address, families, seen=None, **options):
        self.stale, self.asked, self.was_asked, self.world = {}, set(), False, seen and seen.__self__
        super().__init__(address, families, seen=seen, **options)

    def _read(self):
        if self.world:
            self.ends_of_rib, self.refreshes = Hook(self.is_whole), Hook(self.marker)
        super()._read()

    def is_whole(self, family):
        if self.world.listeners[self.address] != "shy" and self.world.is_loaded:
            if lacks := [key for key in SURE if key[0] == family and key not in self.table]:
                self.world.found.append(f"P3: {self.address} lacks {len(lacks)} routes at an End-of-RIB, such as {lacks[0]}")

    def refresh(self, family, subtype=0):
        self.asked.add(family)
        self.was_asked = True
        super().refresh(family, subtype)

    def marker(self, body):
        afi, subtype, safi = struct.unpack("!HBB", body)
        if subtype == 1:
            self.asked.discard((afi, safi))
            self.stale[afi, safi] = {(key, it) for key, paths in self.table.items() if key[0] == (afi, safi) for it in paths}
        elif (afi, safi) not in self.stale:
            self.world.found.append(f"{self.address} got an EoRR without a BoRR")
        else:
            for key, path_id in self.stale.pop((afi, safi)):
                self.seen(self, key, path_id, None, " at an EoRR")
                del self.table[key][path_id]
                self.table[key] or self.table.pop(key)


class World(World):
    is_loaded = False

    def seen(self, peer, key, path_id, found, when=""):
        peer.stale.get(key[0], set()).discard((key, path_id))
        group, paths, count = self.listeners[peer.address], peer.table.get(key, {}), len(self.found)
        if self.is_loaded and (keeper := KEEPER.get(key)) is not None and keeper not in excused:
            may_go = "rules" in excused and (keeper == 0 or key[0] == V6)
            if not found and list(paths) == [path_id] and not may_go:
                self.found.append(f"P2: {peer.address} lost {key}, which source {keeper} never changed{when}")
            # docs/standards.md allows that for ADD-PATH. Our clients take seconds over a large table.
            is_late = group == "several" and ("slow" in excused or "rules" in excused and BLOCKS > 100)
            is_known = "rules" in excused and "124" in OPEN
            if found and paths.get(path_id) == found and not (peer.was_asked or is_late or is_known or "back" in excused):
                self.found.append(f"P1: {peer.address} was sent {key} again, which source {keeper} never changed")
        # While a source has two paths, either may come first to a client that takes several.
        if found and (group == "several" or "125" in OPEN) and found[32][7] in (1, 2):
            self.floor.pop((peer.address, key, found[32][7]), None)
        if len(self.found) == count:
            super().seen(peer, key, path_id, found)
            self.found[count:] = [it + when for it in self.found[count:]]

    def verdict(self):
        sources, self.sources = self.sources, [Absent(it) if it.is_away else it for it in self.sources]
        owed = lambda: [it.address for it in self.sessions.values() if it.asked or it.stale or sorted(it.ends_of_rib) != sorted(FAMILIES)]
        if not wait_for(lambda: not owed(), 30):
            self.found.append(f"P3: {owed()} lack an End-of-RIB or the end of a refresh, or have one too many")
        super().verdict()
        excused.clear()
        for it in sources:
            if it.is_away and not self.found:
                it.connect(restarted=bool(it.held))
        self.sources, self.is_loaded = sources, True
        found = super().verdict()
        excused.clear()
        for it in self.sessions.values():
            it.was_asked = False
        return found


class Absent:
    """A source that is away, and what is kept of its routes."""

    def __init__(self, source):
        self.index, self.held, self.session, self.ended = source.index, source.held, self, None


def peer_event(world, kind, address, pause):
    feed, restarter, client, _ = world.sources
    listener = world.sessions[address]
    if kind == "leave":
        feed.leave(False)
    elif kind == "last-words":
        with feed.lock:
            feed.leave(False, b"".join(feed.change(it, True) for it in feed.blocks))
    elif kind == "garbage":
        draw.choice([feed, restarter, client]).leave(False, message(9))
    elif kind == "limit":
        with feed.lock:
            excused.add(0)
            feed.is_away, feed.held = True, {}
            tag = attribute(0xC0, 32, struct.pack("!III", 65000, 0, 0))
            feed.session.send(b"".join(feed.session.announcement(keys_of(BLOCKS + 64 + it), tag) for it in range(LIMIT // 50)))
            if not wait_for(lambda: feed.session.ended, 30):
                world.found.append("a peer that has passed `max_prefixes` goes on")
            assert wait_for(lambda: any(not world.command(n, "peer", "clear", SOURCES[0]).returncode for n in range(NODES)), 20)
    elif kind in ("away", "linger"):
        with restarter.lock:
            restarter.leave(True)
            if kind == "linger":
                time.sleep(pause * 2)
                restarter.connect(True, draw.random() * 2)
    elif kind == "second":
        with restarter.lock:
            old = restarter.session
            old.speaks = False
            restarter.connect(True, pause)
            old.hang_up(True)
    elif kind == "resend":
        with client.lock:
            client.ids = {}
            meetings.peer_event(world, kind, pause)
    elif kind == "refreshes":
        listener.rate = draw.choice([0, 100_000])
        for _ in range(8):
            listener.refresh(draw.choice(FAMILIES))
            time.sleep(pause / 2)
    elif kind in ("asleep", "asleep-refresh", "asleep-join"):
        if kind == "asleep-join":
            meetings.peer_event(world, "rejoin", pause)
        for it in draw.sample(list(world.sessions.values()), 5) + [world.sessions[address]]:
            it.reads = False
            for family in FAMILIES * (kind == "asleep-refresh"):
                it.refresh(family)
        peer_event(world, draw.choice(["flap", "leave", "away", "resend", "linger"]), address, pause)
    elif kind != "nothing":
        excused.update({"restart-twice": [1], "notify": [1], "restart": [], "rejoin": [], "refresh": []}.get(kind, [0]))
        meetings.peer_event(world, kind, pause)


def operate(world, kind, node):
    if kind == "refused":
        with open(f"{world.lab.files}/bad.toml", "w") as file:
            file.write(world.text.replace('import = "in"', 'import = "nowhere"'))
        refused = [("config", "apply", "--force", file.name), ("config", "rollback", "9999"), ("node", "remove", "n99"), ("node", "drain", "n99")]
        refused += [("cluster", "stop")]
        for words in draw.sample(refused, 3):
            if not world.command(node, *words).returncode:
                world.found.append(f"{words} was not refused")
    if kind in ("refused", "nothing"):
        return lambda: None
    excused.update(["rules"] + ["back"] * (kind != "apply"))
    return meetings.operate(world, kind, node)


def strike(world, kind, node, pause):
    lab = world.lab
    if kind == "nothing":
        time.sleep(pause * 2)
    elif kind == "two" and NODES >= 5:
        other = draw.choice([it for it in range(NODES) if it != node])
        lab.fault("kill", node)
        time.sleep(pause**2)
        lab.fault("kill", other)
        time.sleep(pause * 2)
        lab.fault("restart", node, other)
    elif kind in ("two", "long"):
        lab.fault("kill", node)
        time.sleep(3 + pause)
        lab.fault("restart", node)
    elif kind in ("stutter", "moves"):
        for _ in range(3):
            meetings.strike(world, "pause" if kind == "stutter" else "drain", node, pause / 3)
            time.sleep(draw.random())
    elif kind in ("lossy", "deaf", "mute"):
        lab.fault("lose", *{"lossy": (10, node, "way=both"), "deaf": (100, node, "port=nodes", "way=in"), "mute": (100, node, "port=nodes")}[kind])
        time.sleep(pause * 3)
        lab.fault("heal")
    else:
        meetings.strike(world, kind, node, pause)


def aim(world, kind, address):
    if kind == "leader":
        return number(cluster(world.lab)["leader"])
    address = address if kind == "client" else SOURCES[int(kind)]
    return number(re.search(r'"(?:owner|node)": ?"(n\d+)"', world.command(0, "--json", "show", "peer", address).stdout)[1])


EVENTS = """leave last-words garbage limit away away linger linger second resend resend refreshes refreshes
    asleep asleep asleep-refresh asleep-join restart flood crawl nothing""".split()
COMMANDS = "apply apply apply apply twice rollback unconfirmed refused nothing".split()
FAULTS += "two two long stutter moves lossy deaf mute partition".split()
SUBJECTS = dict.fromkeys(["away", "linger", "second", "restart"], "1") | {"resend": "2", "refreshes": "client"}
excused = set()


def check(lab):
    assert settle(lab)
    say(f"threads {THREADS}, a delay of {DELAY} ms,", *FLAGS)
    world = World(lab)
    world.text = open(f"{lab.files}/stratus.toml").read()
    for turn in range(ROUNDS):
        if DELAY:
            lab.fault("delay", DELAY, "all", "port=nodes")
        if found := world.verdict():
            return found
        only, address = os.environ.get("ONLY", ",,,").split(","), setting.choice(list(world.listeners))
        event, command, fault = (fixed or setting.choice(kinds) for fixed, kinds in zip(only, (EVENTS, COMMANDS, FAULTS)))
        target = only[3] or setting.choice(["leader", "client", *[SUBJECTS.get(event, "0")] * 3])
        victim, asked, delays = aim(world, target, address), setting.randrange(NODES), [setting.random() ** 2 / 2 for _ in range(3)]
        say(f"round {turn}: {event} ({address}), {command} on n{asked}, {fault} of n{victim} ({target}), after", *(f"{it:.2f}" for it in delays))
        actions = [(peer_event, event, address, setting.random()), (operate, command, asked), (strike, fault, victim, setting.random())]
        results, world.busy = {}, True
        excused.update(["slow"] * event.startswith(("asleep", "crawl")))

        def act(delay, action, *arguments):
            time.sleep(delay)
            results[action] = action(world, *arguments)

        churner = background(world.churn)
        for it in [background(act, delay, *action) for delay, action in zip(delays, actions)]:
            it.join()
        if len(results) < 3 or not settle(lab):
            return world.found[:4] + [f"a peer or a command did not get through, or the cluster does not settle: {cluster(lab) and cluster(lab)['settled']}"]
        results[operate]()
        for it in world.sessions.values():
            it.reads, it.rate = True, 0
        world.busy = False
        churner.join()
    return world.verdict() or lab.unfinished_change()


meetings.rules, meetings.Source, meetings.Speaker = rules, Source, Client
run_lab(check, rules(**FIRST), nodes=NODES, flags=["--threads", THREADS, *FLAGS])
