#!/usr/bin/env python3
"""history.py SEED [ROUNDS]: a random workload on a real cluster, and a checker of the whole history.

The seed draws 3 or 5 nodes, threads, steering, the size of the table and the mixture of actions. In each round, sources churn,
hand prefixes over, flap, reset, refresh and restart gracefully; clients stall, refresh and reconnect; an operator applies and
rolls back changes; threads and links are held up for a moment; and nodes fail, never more at once than P1 allows. Each UPDATE is recorded with the times at which it was
sent and acknowledged, and so is every message that a peer got. Then these are checked:

  content  an advertisement is what one configuration in force makes of a path that had been sent, by import and export both
  leak     and some configuration let that path through before its end was acknowledged
  order    no way of taking in each source's changes, and the configurations, in their order explains a peer's advertisements
  gap      a peer lost a prefix although at every moment an acknowledged path that it may have was the best (P2, I8)
  eor      the same, for a prefix that is missing at an End-of-RIB or at the end of a refresh
  dup      an announcement changes nothing, and no input, change or refresh explains it (needless withdrawals are only counted)
  session  a session ended that nobody ended, or was asked to refresh
  final    a table is wrong 30 s after the input went quiet

SPOIL=content|leak|order|gap|eor|dup|session|final falsifies one peer's record, to show that this check can fail.
ONLY=a,b and WITHOUT=a,b choose among the actions in ACTIONS, and the knobs in KNOBS. CONTROL=1 leaves out all but churn.
NODES, THREADS, WIDE, PAD (bytes), BULK (prefixes), SECONDS (of a round), DELAY (ms between nodes) and SLOW (terms of ballast in import policy)
override the draw, and PACE caps the mean seconds between actions.
STRICT=1 allows no repeat after a change, and STRICT=ids none with path ids either. GO_ON=1 does not stop at the first bad round. Exit status: 0 all held, 1 not, 2 could not run."""

import bisect
import collections
import contextlib
import copy
import functools
import gc
from speakers import *

ENV, now, NEVER = os.environ.get, time.monotonic, float("inf")
SEED, ROUNDS = int(sys.argv[1]), int(sys.argv[2]) if sys.argv[2:] else 4
setting = random.Random(SEED)
drawn = lambda name, options: type(options[0])(ENV(name, setting.choice(options)))
NODES, THREADS = drawn("NODES", [3, 3, 5]), drawn("THREADS", ["1", "2", "1,3,2", "3"])
BULK, SECONDS = drawn("BULK", [0, 0, 2000, 8000]), drawn("SECONDS", [8, 12])
DELAY, SLOW, PAD = drawn("DELAY", [0, 0, 0, 2, 6]), drawn("SLOW", [0, 0, 300]), drawn("PAD", [0, 0, 200, 1500])
# A wide table has so many long routes that a pass over it takes many chunks, and a client can stall inside one.
if (WIDE := int(ENV("WIDE", random.Random(SEED + 1).choice([1, 6])))) > 1:
    PAD, BULK = int(ENV("PAD", 3600)), int(ENV("BULK", 0))
FLAGS = setting.choice([[], [], ["--doors", NODES], ["--racks", 3]])
ACTIONS = {
    "source": "flap reset notify hand-and-reset restart restart-twice source-refresh".split(),
    "client": "stall crawl refresh reconnect newcomer".split(),
    "operator": "apply rollback trial disable clear".split(),
    "fault": "kill crash pause blip partition cut drain term wipe lose peer-link".split(),
    "hiccup": "freeze lag".split(),
    "knob": "import-reject import-pref import-tag import-hide rename export-reject export-peer export-tag location costs depth regroup off".split(),
}
for kind, names in ACTIONS.items():
    only = [it for it in names if it in ENV("ONLY", "").split(",") or kind in ENV("ONLY", "").split(",")]
    some = [it for it in names if setting.random() < 0.6] or names
    names[:] = only if ENV("ONLY") and (only or kind != "knob") else some
    names[:] = [it for it in names if not {it, kind} & set(ENV("WITHOUT", "").split(",")) and not ENV("CONTROL")]
PACE = {kind: min(setting.choice([0.3, 1, 2.5]), float(ENV("PACE", 9))) for kind in ACTIONS}
STRICT = ENV("STRICT")
FAMILIES, NO_EXPORT, OURS = (V4, V6), 0xFFFFFF01, 65000 << 16

# name: role, and whether it sends several paths
GROUPS = dict(
    a=("ebgp", 0), b=("ebgp", 0), c=("client", 0), d=("client", 0), e=("client", 0), f=("non-client", 0),
    plain=("client", 0), paris=("client", 0), two=("client", 1), all=("client", 1), mesh=("non-client", 0),
    out=("ebgp", 0), open=("ebgp", 0), outtwo=("ebgp", 1),
)
SOURCES = dict(a="198.18.1.1", b="198.18.1.2", c="198.19.0.3", d="198.19.0.4", e="198.19.0.5", f="198.19.0.6")
RANGES = dict(plain="198.19.1.%d", paris="198.19.2.%d", two="198.19.3.%d", all="198.19.4.%d", mesh="198.19.5.%d")
OUTSIDE = dict(out=32, open=64, outtwo=96)
BACKUP, PATH_IDS, GRACEFUL = 4, 3, (1, 2, 3)
address_in = lambda group, n: RANGES[group] % n if group in RANGES else f"198.18.1.{OUTSIDE[group] + n}"

# A block is some prefixes that always change together. Its class, 0 to 3, is what prefix filters match.
BLOCKS, BLOCK_OF = [], {}
Block = collections.namedtuple("Block", "kind keys cls")
for kind, count, size in ("hand", 48 * WIDE, 2), ("random", 48 * WIDE, 1), ("still", 24 * WIDE, 3), ("bulk", BULK // 250, 250):
    for _ in range(count):
        n, keys = len(BLOCKS), []
        for i in range(len(BLOCK_OF), len(BLOCK_OF) + size):
            if n % 5 == 4:
                keys.append((V6, bytes([48, 0x24, n % 4, i % 199, i // 199 % 256, 0, i // 199 // 256])))
            else:
                keys.append((V4, bytes([24, 16 + 16 * (n % 4) + i % 16, i // 16 % 256, i // 4096])))
        BLOCK_OF.update(dict.fromkeys(keys, n))
        BLOCKS.append(Block(kind, keys, n % 4))
SAMPLE = {key for it in BLOCKS for key in it.keys[:25]}
of_kind = functools.cache(lambda kind: [n for n, it in enumerate(BLOCKS) if it.kind == kind])


def show(key):
    bits = key[1][1:].ljust(4 if key[0] == V4 else 16, b"\0")
    return f"{ipaddress.ip_address(bits)}/{key[1][0]}"


# ---- The configuration, and what it should make of a path

def first_rules():
    return dict(
        imports={it: dict(reject=None, pref=None, tag=0, hide=None) for it in SOURCES}, secret=50, off=[], moved={},
        exports={it: dict(reject=None, peer=None, tag=0) for it in GROUPS}, depth=dict(two=2, all=64, outtwo=2),
        location=dict(paris="paris"), costs={None: [0] * 6, "paris": [5, 4, 3, 2, 9, 1], "rome": [2, 1, 5, 3, 9, 4]},
    )


def render(rules):
    in_class = lambda n: f'prefix = ["{16 + 16 * n}.0.0.0/4 le 32", "24{n:02x}::/16 le 128"]'
    text = f'# begin\n[router]\nasn = 65000\nrouter_id = "{SERVICE}"\naddresses = ["{SERVICE}", "{SERVICE6}"]\n'
    text += f"disabled_peers = {json.dumps(sorted(SOURCES[it] for it in rules['off']))}\n"
    used = set(rules["location"].values())
    for place, costs in rules["costs"].items():
        if place is None or place in used:
            hops = [f'"{it}" = {cost}, "2001:db8:2::{n + 1}" = {cost}, "10.99.{n}.0/24" = {cost}, "2001:db8:99:{n}::/64" = {cost}' for n, (it, cost) in enumerate(zip(SOURCES.values(), costs))]
            text += f"[igp{'.location.' + place if place else ''}]\ncosts = {{ {', '.join(hops)} }}\n"

    def policy(name, terms):
        lines = [f'[[policy.{name}.term]]\nname = "t{n}"\nmatch = {{ {a} }}\nthen = {{ {b} }}\n' for n, (a, b) in enumerate(terms)]
        return f'[policy.{name}]\ndefault = "accept"\n' + "".join(lines)

    reject = 'action = "reject"'
    for name, (role, several) in GROUPS.items():
        text += f'[group.{name}]\nrole = "{role}"\nhold_time = {HOLD_S}\nexport = "to-{name}"\ngraceful_restart = true\n'
        text += 'next_hop = "self"\n' * (role == "ebgp")
        text += f'import = "from-{name}"\n' * (name in SOURCES) + "add_path.receive = true\n" * (name == "d")
        text += f'location = "{rules["location"][name]}"\n' if name in rules["location"] else ""
        text += f"add_path.send = {rules['depth'][name]}\n" if several else ""
        it = rules["exports"][name]
        terms = [(f'community = ["65000:{rules["secret"]}"]', reject)] * (name in ("out", "outtwo", "paris"))
        terms += [] if it["reject"] is None else [(in_class(it["reject"]), reject)]
        terms += [(f'peer = ["{SOURCES[it["peer"]]}"]', reject)] if it["peer"] else []
        terms += [(in_class(it["tag"] % 4), f'add_community = ["65000:{2000 + it["tag"]}"]')] * bool(it["tag"])
        text += policy(f"to-{name}", terms)
    for name, it in rules["imports"].items():
        # No index of terms looks under `not`, so each route is tried against all.
        terms = [(f'not.not.community = ["64999:{n}"]', reject) for n in range(SLOW)]
        terms += [] if it["reject"] is None else [(in_class(it["reject"]), reject)]
        terms += [(in_class(it["pref"][0]), f"local_pref = {it['pref'][1]}")] if it["pref"] else []
        terms += [] if it["hide"] is None else [(in_class(it["hide"]), 'add_community = ["no-export"]')]
        terms += [('community = ["65000:7"]', f'add_community = ["65000:{rules["secret"]}"]')]
        terms += [(in_class(it["tag"] % 4), f'add_community = ["65000:{1000 + it["tag"]}"]')] * bool(it["tag"])
        text += policy(f"from-{name}", terms)
    entries = {**{it: name for name, it in SOURCES.items()}, **{it % 0 + "/24": name for name, it in RANGES.items()}}
    entries.update({f"198.18.1.{first}/27": name for name, first in OUTSIDE.items()}, **rules["moved"])
    return text + "".join(f'[[peer]]\naddress = "{it}"\ngroup = "{name}"\n' for it, name in entries.items()) + "# end\n"


# The sources that `peer disable` has named. No file enables those.
HELD = set()


def turn(rules, knob, draw):
    source, group = draw.choice(list(SOURCES)), draw.choice([*RANGES, *OUTSIDE, *OUTSIDE, "a", "c"])
    cls, imports, exports = draw.choice([None, None, 0, 1, 2, 3]), rules["imports"][source], rules["exports"][group]
    if knob == "import-reject":
        imports["reject"] = cls
    elif knob == "import-pref":
        imports["pref"] = None if cls is None else (cls, draw.choice([50, 200]))
    elif knob == "import-tag":
        imports["tag"] += 1
    elif knob == "import-hide":
        imports["hide"] = cls
    elif knob == "rename":
        rules["secret"] += 1
    elif knob == "export-reject":
        exports["reject"] = cls
    elif knob == "export-peer":
        exports["peer"] = draw.choice([None, source])
    elif knob == "export-tag":
        exports["tag"] += 1
    elif knob == "location":
        rules["location"][group] = draw.choice(["paris", "rome", None])
        rules["location"] = {name: it for name, it in rules["location"].items() if it}
    elif knob == "costs":
        rules["costs"][draw.choice(list(rules["costs"]))] = [draw.randrange(1, 6) for _ in SOURCES]
    elif knob == "depth":
        rules["depth"][draw.choice(list(rules["depth"]))] = draw.choice([1, 2, 3, 64])
    elif knob == "regroup":
        pair = draw.choice([("plain", "paris"), ("two", "all"), ("out", "open")])
        rules["moved"][address_in(draw.choice(pair), 1)] = draw.choice(pair)
    elif knob == "off":
        rules["off"] = [] if rules["off"] else [source]


def difference(old, new, at=""):
    if isinstance(old, dict):
        return [it for key in {**old, **new} for it in difference(old.get(key), new.get(key), f"{at}.{key}")]
    return [f"{at[1:]}: {old} -> {new}"] * (old != new)


# `oldest` is the first configuration that may be applied to it.
Path = collections.namedtuple("Path", "source version block path_id length communities oldest")
NAMES, ASN = list(SOURCES), [64001, 64002] + [OUR_AS] * 4
CONFIGS = []  # [rules, when the command began, when it was known to be in force]
packed = functools.cache(lambda text: ipaddress.ip_address(text).packed)
as_path = lambda path: (ASN[path.source],) * (path.source < 2) + (63000,) * path.length
own_hop_of = lambda path: socket.inet_aton(SOURCES[NAMES[path.source]]) if BLOCKS[path.block].keys[0][0] == V4 else packed(f"2001:db8:2::{path.source + 1}")
# Each further path of a source has a next hop of its own, so that none gives way as a copy.
further_hop_of = lambda path: packed(("10.99.{}.{}" if BLOCKS[path.block].keys[0][0] == V4 else "2001:db8:99:{}::{}").format(path.source, path.path_id))
hop_of = lambda path: further_hop_of(path) if path.path_id > 1 else own_hop_of(path)


def imported(rules, path):
    it, cls = rules["imports"][NAMES[path.source]], BLOCKS[path.block].cls
    if it["reject"] == cls or NAMES[path.source] in rules["off"]:
        return None
    more = [NO_EXPORT] * (it["hide"] == cls) + [OURS + rules["secret"]] * (OURS + 7 in path.communities)
    more += [OURS + 1000 + it["tag"]] * bool(it["tag"] and it["tag"] % 4 == cls)
    return it["pref"][1] if it["pref"] and it["pref"][0] == cls else 100, {*path.communities, *more}


def judge(rules, peer, path):
    """The path's rank for this peer, the least being the best, and what the peer is sent of it. None if import refuses it."""
    if not (got := imported(rules, path)):
        return None
    (pref, communities), group, cls = got, rules["moved"].get(peer.address, peer.group), BLOCKS[path.block].cls
    cost = rules["costs"][rules["location"].get(group)][path.source]
    rank = (-pref, len(as_path(path)), max(path.path_id - 1, 0), path.source >= 2, cost, path.source)
    it, name, outside = rules["exports"][group], NAMES[path.source], GROUPS[group][0] == "ebgp"
    if (
        SOURCES[name] == peer.address or outside and NO_EXPORT in communities or it["reject"] == cls or it["peer"] == name
        or GROUPS[group][0] == GROUPS[name][0] == "non-client" or group in ("out", "outtwo", "paris") and OURS + rules["secret"] in communities
    ):
        return rank, None
    communities |= {OURS + 2000 + it["tag"]} if it["tag"] and it["tag"] % 4 == cls else set()
    own = packed(SERVICE if BLOCKS[path.block].keys[0][0] == V4 else SERVICE6)
    rest = (None, (OUR_AS, *as_path(path)), own) if outside else (pref, as_path(path), hop_of(path))
    return rank, (path.source, path.version, tuple(sorted(communities)), *rest)


def depth_of(rules, peer):
    return rules["depth"].get(rules["moved"].get(peer.address, peer.group), 1)


def words(content):
    if not content:
        return "nothing"
    source, version, communities, pref, *_ = content
    names = ["no-export" if it == NO_EXPORT else str(it & 0xFFFF) for it in communities]
    return f"{NAMES[source]}.{version} pref {pref} [{' '.join(names)}]"


# ---- The record

class State:
    """What one source has for one block, from the UPDATE or the event that was `sent` then."""

    __slots__ = "paths", "sent", "acked", "why"

    def __init__(self, paths, sent, why):
        self.paths, self.sent, self.acked, self.why = paths, sent, NEVER, why


LINES = [[[State((), 0, "")] for _ in SOURCES] for _ in BLOCKS]
PATHS, COMPLAINTS, COUNTS = {}, [], collections.Counter()


def complain(check, text):
    COUNTS["FAILED " + check] += 1
    if COUNTS["FAILED " + check] <= int(ENV("SHOW", 3)):
        say(f"!! {check}: {text}")
        COMPLAINTS.append(f"{check}: {text.splitlines()[0]}")


class Session(Speaker):
    def __init__(self, peer, **options):
        self.log, self.written, self.waiting, self.asked = collections.deque(), 1, collections.deque(), []
        self.began, self.may_end, self.blamed = now(), False, False
        # Where the table ends that it has sent again after a restart.
        self.resent_end = 0
        peer.sessions.append(self)
        try:
            super().__init__(peer.address, refresh=True, patience=3, **options)
            self.established = now()
        except OSError:
            self.may_end = True
            self.end("it was not established")
            raise

    refreshes = property(lambda self: self, lambda self, _: None)

    def append(self, body):
        self.log.append((now(), 5, body))

    def _take(self, body):
        self.log.append((now(), 2, body))

    def send(self, data, states=()):
        data = memoryview(data)
        with self.lock:
            self.written += len(data)
            if states:
                self.waiting.append((self.written, states))
            while data and not self.ended:
                try:
                    data = data[self.socket.send(data) :]
                except TimeoutError:
                    pass
                except OSError as error:
                    self.end(str(error))
        return not self.ended

    def poll(self):
        try:
            (acked,) = struct.unpack("120xQ", self.socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 128))
        except OSError:
            return
        at = now()
        with POLLING:
            while self.waiting and self.waiting[0][0] <= acked:
                for it in self.waiting.popleft()[1]:
                    it.acked = at

    def flushed(self, seconds=20):
        end, goal = now() + seconds, self.written
        while True:
            self.poll()
            with POLLING:
                if not self.waiting or self.waiting[0][0] > goal:
                    return True
            if self.ended or now() > end:
                return False
            time.sleep(0.0002)


POLLING = threading.Lock()


class Client:
    def __init__(self, address, group):
        self.address, self.group, self.sessions, self.session, self.busy = address, group, [], None, threading.Lock()
        self.several, self.buffer = GROUPS[group][1], random.choice([0, 4096, 4096, 32768])
        self.table, self.reading, self.events, self.beliefs, self.stale, self.newest = {}, None, [], {}, {}, {}
        # A new peer may start from a table that is some seconds old.
        self.thinned, self.since, self.was_slow, self.story = False, now() - 20, False, collections.defaultdict(list)

    def connect(self, give_up=lambda: False, **options):
        """Returns the number of tries that it took, or 0."""
        end, tries = now() + 40, 0
        while not give_up():
            try:
                tries += 1
                self.session = Session(self, **{"add_path": self.several, "buffer": self.buffer, **options})
                return tries
            except OSError as error:
                if now() > end:
                    complain("session", f"{self.address} could not connect for 40 s: {error}")
                    break
                time.sleep(0.1)
        return 0

    def leave(self, how, states=()):
        self.session.may_end = True
        if how == "notify":
            self.session.send(message(3, bytes([6, 4])), states or [State((), 0, how)])
            self.session.flushed(random.choice([0, 0.3]))
        self.session.hang_up(how == "reset")

    def parse(self):
        """Turns messages into events: (time, key, kind, content). Keeps `table` as a router would."""
        while True:
            if self.reading is None or self.reading.ended and not self.reading.log and self.reading is not self.sessions[-1]:
                self.reading = self.sessions[self.sessions.index(self.reading) + 1 if self.reading else 0]
                self.table, self.stale, self.answered = {}, {}, collections.Counter()
                continue
            if not self.reading.log:
                return
            at, kind, body = self.reading.log.popleft()
            COUNTS["messages"] += 1
            if kind == 5:
                afi, subtype, safi = struct.unpack("!HBB", body)
                if subtype == 0:
                    complain("session", f"{self.address} was asked to refresh")
                elif subtype == 1:
                    self.stale[afi, safi] = {(key, n) for key, it in self.table.items() if key[0] == (afi, safi) for n in it}
                else:
                    for key, n in self.stale.pop((afi, safi), ()):
                        self.change(at, key, n, None, "eor")
                continue
            first = 2 + int.from_bytes(body[:2], "big")
            second = first + 2 + int.from_bytes(body[first : first + 2], "big")
            found = split_attributes(body[first + 2 : second])
            gone, come = found.get(15), found.get(14)
            if len(body) == 4 or gone and len(gone) == 3:
                family = V6 if gone else V4
                self.answered[family] += 1
                if self.answered[family] > 1:
                    complain("dup", f"{self.address} got a second End-of-RIB at {at - T0:.3f}")
                self.events += [(at, key, "eor", None) for key in BLOCK_OF if key[0] == family and key not in self.table]
                continue
            content = None
            if 32 in found:
                numbers = lambda field: struct.unpack(f"!{len(field) // 4}I", field)
                content = (
                    *numbers(found[32])[1:], tuple(sorted(numbers(found.get(8, b"")))), numbers(found[5])[0] if 5 in found else None,
                    numbers(found[2][2:]), come[4 : 4 + come[3]] if come else found[3],
                )
            for family, field, value in (V4, body[2:first], None), (V6, gone and gone[3:], None), (V4, body[second:], content), (V6, come and come[5 + come[3] :], content):
                place, path_id = 0, 0
                while field and place < len(field):
                    if self.several:
                        path_id, place = field[place : place + 4], place + 4
                    end = place + 1 + (field[place] + 7) // 8
                    self.change(at, (family, field[place:end]), path_id, value, "gap")
                    place = end

    def change(self, at, key, path_id, content, kind):
        paths, stale = self.table.get(key), self.stale.get(key[0])
        old = paths.get(path_id) if paths else None
        if stale is not None:
            stale.discard((key, path_id))
        if old == content:
            excused = stale is not None or self.several and self.was_slow
            self.events.append((at, key, "again" if excused else "dup", content))
        elif content:
            self.table.setdefault(key, {})[path_id] = content
            self.events.append((at, key, "new", content))
        else:
            del paths[path_id]
            if not paths:
                del self.table[key]
                self.events.append((at, key, kind, None))

    def wrong(self):
        self.parse()
        rules, found = CONFIGS[-1][0], []
        for n, block in enumerate(BLOCKS):
            ranked = sorted(filter(None, (judge(rules, self, path) for line in LINES[n] for path in line[-1].paths)))
            due = sorted(it for _, it in ranked[: depth_of(rules, self)] if it)
            found += [(key, due) for key in block.keys if (sorted(it.values()) if (it := self.table.get(key)) else []) != due]
        return found


class Source(Client):
    def __init__(self, index):
        super().__init__(SOURCES[NAMES[index]], NAMES[index])
        self.index, self.version, self.lock, self.up = index, 0, threading.RLock(), False
        self.doom, self.doom_is_done, self.oldest, self.buffer, self.away = None, False, 0, 0, {}
        self.draw = random.Random(SEED * 10 + index)

    def held(self, block):
        return LINES[block][self.index][-1].paths

    def note(self, block, paths, why, sent=None):
        line, state = LINES[block][self.index], State(tuple(paths), sent or now(), why)
        for it in reversed(line):
            if it.sent <= state.sent:
                break
            it.sent = state.sent
        line.append(state)
        return state

    def fresh(self, block, path_id=None):
        draw, kind, self.version = self.draw, BLOCKS[block].kind, self.version + 1
        communities = draw.choice([(), (), (), (OURS + 7,), (NO_EXPORT,)]) if kind in ("random", "still") else ()
        length = draw.choice([0, 0, 0, 1, 2]) + (self.index >= 2)
        if self.index == BACKUP:
            communities, length = draw.choice([(NO_EXPORT,), (NO_EXPORT,), (OURS + 7,)]), 6
        path_id = path_id or (draw.randint(1, 3) if self.index == PATH_IDS else 0)
        path = PATHS[self.index, self.version] = Path(self.index, self.version, block, path_id, length, communities, self.oldest)
        return path

    def announcement(self, path):
        keys, hops = BLOCKS[path.block].keys, as_path(path)
        field = self.session._nlri(keys, path.path_id, 0)
        data = attribute(0x40, 1, bytes([max(path.path_id - 1, 0)])) + attribute(0x40, 2, struct.pack(f"!BB{len(hops)}I", 2, len(hops), *hops))
        data += attribute(0x40, 5, struct.pack("!I", 100)) * (self.index >= 2) + attribute(0xC0, 32, struct.pack("!III", 65000, *path[:2]))
        data += attribute(0xC0, 8, struct.pack("!I", *path.communities)) if path.communities else b""
        data += attribute(0xC0, 200, bytes(PAD)) if PAD and len(keys) < 9 else b""
        if keys[0][0] == V4:
            return update(data + attribute(0x40, 3, hop_of(path)), field)
        return update(attribute(0x80, 14, struct.pack("!HBB", *V6, 16) + hop_of(path) + b"\0" + field) + data)

    def put(self, paths):
        with self.lock:
            if self.up:
                data = b"".join(map(self.announcement, paths))
                others = lambda path: [it for it in self.held(path.block) if it.path_id != path.path_id]
                COUNTS["updates"] += len(paths)
                return self.session.send(data, [self.note(it.block, others(it) + [it], "announced") for it in paths])

    def announce(self, blocks):
        with self.lock:
            return self.put([self.fresh(it) for it in blocks])

    def withdraw(self, blocks, keep=0):
        """Of several paths, the newest `keep` stay."""
        with self.lock:
            if self.up:
                gone = [path for it in blocks for path in self.held(it)[: len(self.held(it)) - keep]]
                data = b"".join(self.session.withdrawal(BLOCKS[it.block].keys, it.path_id) for it in gone)
                COUNTS["updates"] += len(gone)
                self.session.send(data, [self.note(it.block, [p for p in self.held(it.block) if p != it], "withdrawn") for it in gone])

    def lose_all(self, why, sent=None):
        with self.lock:
            return [self.note(n, (), why, sent) for n in range(len(BLOCKS)) if any(it.paths for it in LINES[n][self.index])]

    def dial(self, graceful):
        # If its NOTIFICATION was lost, this is a return after a restart too.
        is_return = graceful or self.index in GRACEFUL and self.session and self.session.waiting
        self.oldest = self.oldest if is_return else max(n for n, it in enumerate(CONFIGS) if it[2] < now())
        options = dict(restart=100, restarted=graceful, forwarding=graceful) if self.index in GRACEFUL else {}
        return self.connect(lambda: self.doom or self.group in CONFIGS[-1][0]["off"], add_path=2 * (self.index == PATH_IDS), **options)

    def come_back(self):
        if self.dial(False):
            with self.lock:
                self.up, table = True, ["hand"] * (self.index == BACKUP) + ["still", "bulk"] + ["random"] * (WIDE > 1)
                self.announce([n for n, it in enumerate(BLOCKS) if it.kind in table and random.Random(n * 7 + self.index + SEED).random() < 0.45])
                for it in FAMILIES:
                    self.session.end_of_rib(it)

    def go(self, how):
        with self.lock:
            self.up = False
            self.leave(how, self.lose_all(how))

    def resend(self, end, why, share=0.7):
        """Most routes again, some of them changed. What is left out goes with `end`."""
        with self.lock:
            old = [path for n in range(len(BLOCKS)) for path in self.held(n)]
            kept = [it for it in old if BLOCKS[it.block].kind != "random" or self.draw.random() < share]
            self.put([it if self.draw.random() < 0.8 else self.fresh(it.block, it.path_id) for it in kept])
            stale = set(old) - set(kept)
        time.sleep(self.draw.choice([0, 0, 0.05, 1]))
        if end:
            with self.lock:
                for n in of_kind("random"):
                    self.note(n, [it for it in self.held(n) if it not in stale], why)
                for it in FAMILIES:
                    end(it)
        return stale

    def restart(self, twice):
        for last in [False] * twice + [True]:
            with self.lock:
                self.up = False
                if (twice or self.index == PATH_IDS) and not self.session.flushed():
                    return self.go("notify")
                old, how = self.session, self.draw.choice(["reset", "close", "silent"])
                if last and twice:
                    # Those that are still stale go now.
                    for n in of_kind("random"):
                        self.note(n, [it for it in self.held(n) if it not in stale], "second restart")
                self.note_stale_routes()
                old.may_end = True
                if how != "silent":
                    self.leave(how)
            time.sleep(self.draw.choice([0, 0, 0.1, 1.5]))
            start, tries = now(), self.dial(True)
            old.hang_up(True)
            if not tries:
                return
            with self.lock:
                if tries > 1:
                    # A try that was given up may count as a further restart.
                    before = [self.held(n) for n in range(len(BLOCKS))]
                    self.lose_all("a try failed", start)
                    self.up = True
                    self.put([path for it in before for path in it])
                self.up = True
            stale = self.resend(self.session.end_of_rib if last else None, "End-of-RIB", 0.7 if tries == 1 else 1)
            self.session.resent_end = self.session.written

    def note_stale_routes(self):
        """A restart ends the routes that are still stale from the last. One whose repetition is unacknowledged may be."""
        self.session.poll()
        with POLLING:
            if not self.session.waiting or self.session.waiting[0][0] > self.session.resent_end:
                return
        for n in range(len(BLOCKS)):
            is_fresh = any(it.sent >= self.session.began and it.acked < NEVER for it in LINES[n][self.index])
            if (paths := self.held(n)) and not is_fresh:
                COUNTS["perhaps still stale"] += 1
                self.note(n, (), "restarted before this was acknowledged")
                self.note(n, paths, "unless it had come")

    def act(self, action, sources):
        say(self.group, action)
        if action == "flap":
            blocks = [n for n in of_kind("bulk") + of_kind("still")[:12] if self.held(n)]
            self.withdraw(blocks)
            time.sleep(self.draw.choice([0, 0.02, 0.5]))
            self.announce(blocks)
        elif action in ("reset", "notify", "hand-and-reset"):
            with HANDING:
                if action == "hand-and-reset":
                    other = self.draw.choice([it for it in sources if it is not self and it.index != BACKUP])
                    if other.announce([n for n in of_kind("hand") if self.held(n)]):
                        other.session.flushed()
                self.go("notify" if action == "notify" or self.index in GRACEFUL else self.draw.choice(["reset", "close"]))
            time.sleep(self.draw.choice([0, 0, 0.1, 1]))
        elif action in ("restart", "restart-twice") and self.index in GRACEFUL:
            self.restart(action == "restart-twice")
        elif action == "source-refresh":
            with self.lock:
                for it in FAMILIES:
                    self.session.refresh(it, 1)
                self.resend(lambda it: self.session.refresh(it, 2), "EoRR")

    def tend(self):
        """Follows what the operator, or the cluster, has done to the session."""
        if self.doom and self.doom_is_done:
            if self.up and self.session.established < self.doom and not wait_for(lambda: self.session.ended, 12):
                complain("session", f"{self.address} goes on 12 s after the operator ended it")
            with self.lock:
                for it in self.sessions:
                    it.may_end = True
                self.up = False
                self.leave("notify")
                self.lose_all("operator", self.doom)
                self.doom, self.doom_is_done = None, False
        elif not self.doom:
            if self.up and self.session.ended:
                with self.lock:
                    self.up = False
                    self.lose_all("lost", self.session.ended_at - 12)
            if not self.up and self.group not in CONFIGS[-1][0]["off"]:
                self.come_back()


HANDING = threading.Lock()


# ---- The checker

class Checker:
    """A belief is a configuration and, for each source, the first of its states that the cluster can still be at for this peer and prefix.

    Each event must follow from some belief by moving forwards only. A source's changes may be taken in however late,
    but for a withdrawal: then all that was acknowledged before the newest state that it rests on must have been taken in."""

    def __init__(self, peer):
        self.peer, self.judged, self.steps, self.floors, self.kinds, self.numbers = peer, {}, {}, {}, {}, {}
        self.kept_back, self.oldest = {}, max([n for n, it in enumerate(CONFIGS) if it[2] < peer.since], default=0)

    def judge(self, config, path):
        name = config, path.version, path.source
        if (found := self.judged.get(name, 0)) == 0:
            found = self.judged[name] = judge(CONFIGS[config][0], self.peer, path)
        return found

    def floor(self, block):
        if block not in self.floors:
            self.floors[block] = tuple(max(bisect.bisect(line, self.peer.since, key=lambda it: it.sent) - 1, 0) for line in LINES[block])
        return self.floors[block]

    def cut(self, block, config, floors, winner, harmless, strict):
        """The first states that have `winner`, and otherwise only harmless paths; and when the last of them was sent."""
        lines, places, latest = LINES[block], list(floors), CONFIGS[config][1] * strict
        while True:
            for source, line in enumerate(lines):
                at, has_winner = places[source], winner is not None and winner.source == source
                if strict and not has_winner:
                    ahead = at + 1
                    while ahead < len(line) and line[ahead].sent < latest:
                        at, ahead = ahead if line[ahead].acked < latest else at, ahead + 1
                while at < len(line) and not (
                    (not has_winner or winner in line[at].paths) and all(not (it := self.judge(config, path)) or harmless(it) for path in line[at].paths)
                ):
                    at += 1
                if at == len(line):
                    return None
                places[source] = at
            before, latest = latest, max(latest, *(line[at].sent for line, at in zip(lines, places)))
            if not strict or latest == before:
                return tuple(places), latest

    def step(self, block, beliefs, content, until):
        """All beliefs that explain the event, each with the time before which it cannot have been sent."""
        found, least, floors, cuts = [], self.floor(block), None, {}
        for config in range(min(beliefs[0][0], len(CONFIGS) - 1), len(CONFIGS)):
            for it, places in beliefs:
                if it == config:
                    floors = tuple(map(min, floors, places)) if floors else places
            if config < self.oldest:
                continue
            if CONFIGS[config][1] > until:
                break
            start, depth = tuple(map(max, floors, least)), depth_of(CONFIGS[config][0], self.peer)
            if content:
                path = PATHS.get(content[:2])
                mine = path and path.block == block and self.judge(config, path)
                if mine and mine[1] == content and (config >= path.oldest or self.is_current(path, content)):
                    if self.peer.several and path.path_id:
                        # One source's path ids may be taken in out of step. `run` checks the order within each.
                        sent = LINES[block][path.source][self.first(path, (0,) * len(start))[path.source]].sent
                        found.append((config, start, max(sent, CONFIGS[config][1])))
                        continue
                    if (name := (self.alike(config, BLOCKS[block].cls), start)) not in cuts:
                        cuts[name] = self.cut(block, config, start, path, lambda it: self.peer.several or it[0] >= mine[0], False)
                    found += [(config, cuts[name][0], max(cuts[name][1], CONFIGS[config][1]))] if cuts[name] else []
                    if cuts[name] and config >= beliefs[-1][0] and cuts[name][0] == self.first(path, start):
                        break
            else:
                options = [(None, lambda it: not it[1] and depth > 1)]
                # One that was gone before the configuration came is no reason.
                hidden = {path for line, at in zip(self.hidden(config, block), start) for last, gone, path in line if last >= at and gone > CONFIGS[config][1]}
                if depth <= len(hidden):
                    # Of those that rank alike, the oldest explains most.
                    hidden = {(self.judge(config, path)[0], path.path_id and path.version): path for path in sorted(hidden, reverse=True) if depth < 64}
                    options += [(path, lambda it, rank=rank: it[0] >= rank or not it[1]) for (rank, _), path in hidden.items()]
                found += [(config, *it) for winner, harmless in options if (it := self.cut(block, config, start, winner, harmless, True))]
        return found

    def hidden(self, config, block):
        """For each source, the paths that are kept from this peer, each with the last state that has it."""
        if (name := (self.alike(config, BLOCKS[block].cls), block)) not in self.kept_back:
            each = [{path: n for n, state in enumerate(line) for path in state.paths} for line in LINES[block]]
            self.kept_back[name] = [[(n, self.gone(path, n), path) for path, n in line.items() if (it := self.judge(config, path)) and not it[1]] for line in each]
        return self.kept_back[name]

    def gone(self, path, last):
        """When it was acknowledged that a path has gone, which state `last` still had."""
        return min([it.acked for it in LINES[path.block][path.source][last + 1 : last + 4]], default=NEVER)

    def was_ever_allowed(self, path):
        line = LINES[path.block][path.source]
        gone = self.gone(path, max(n for n, it in enumerate(line) if path in it.paths))
        return any((it := self.judge(n, path)) and it[1] for n in range(self.oldest, len(CONFIGS)) if CONFIGS[n][1] < gone)

    def first(self, path, floors):
        """The least that can explain a path under any configuration."""
        line, source = LINES[path.block][path.source], path.source
        return (*floors[:source], next(n for n in range(floors[source], len(line)) if path in line[n].paths), *floors[source + 1 :])

    def is_current(self, path, content):
        """Whether a configuration that was not yet replaced when its session began makes this of a path."""
        return any((it := self.judge(n, path)) and it[1] == content for n in range(path.oldest, len(CONFIGS)))

    def alike(self, config, cls):
        """A number that is the same for configurations that treat this class the same for this peer."""
        if (config, cls) not in self.kinds:
            rules = CONFIGS[config][0]
            samples = [Path(n, 0, cls, 0, 0, it, 0) for n in range(len(SOURCES)) for it in ((), (OURS + 7,))]
            self.kinds[config, cls] = self.numbers.setdefault(tuple(judge(rules, self.peer, it) for it in samples), len(self.numbers))
        return self.kinds[config, cls]

    def run(self):
        peer, events = self.peer, self.peer.events
        peer.events = []
        COUNTS["events"] += len(events)
        if len(events) > 60_000:
            # Of each large block, only some prefixes are checked.
            peer.thinned = True
        if peer.thinned:
            events = [it for it in events if it[1] in SAMPLE]
        for at, key, kind, content in events:
            block = BLOCK_OF[key]
            beliefs, last, shown = peer.beliefs.get(key) or (((0, (0,) * len(SOURCES)),), 0, None)
            if key in SAMPLE:
                peer.story[key].append((at, kind, content))
            if kind == "dup" and (not content or peer.several and STRICT != "ids"):
                COUNTS["repeats with path ids" if content else "needless withdrawals"] += 1
            elif kind == "dup":
                # The decision may have changed and changed back.
                floors = map(max, self.floor(block), (min(it) for it in zip(*(places for _, places in beliefs))))
                config, path = max(self.oldest, beliefs[-1][0]), PATHS[content[:2]]
                rank = lambda it: (self.judge(config, it) or [(NEVER,)])[0]
                moved = any(
                    state.sent < at and (source == path.source and path not in state.paths or any(rank(it) < rank(path) for it in state.paths))
                    for source, (line, n) in enumerate(zip(LINES[block], floors)) for state in line[n:]
                )
                changed = any(it[1] < at for it in CONFIGS[max(self.oldest, beliefs[0][0]) + 1 :]) or config > self.oldest and not STRICT
                COUNTS["repeats after input" if moved else "repeats after a change" if changed else "repeats"] += 1
                if not moved and (not changed or STRICT):
                    self.blame("dup", at, key, f"was sent {words(content)} again")
            if content and (path := PATHS.get(content[:2])) and not (self.judge(self.oldest, path) or (0, 0))[1] and not self.was_ever_allowed(path):
                self.blame("leak", at, key, f"was sent {words(content)}, which had gone before any configuration let it through")
            if content and peer.several and (path := PATHS.get(content[:2])) and path.path_id:
                if peer.newest.get((key, path.path_id), 0) > path.version:
                    self.blame("order", at, key, f"was sent {words(content)} after a newer one of that path id")
                peer.newest[key, path.path_id] = path.version
            if not content and (kind in ("dup", "again") or not shown):
                continue
            if not (known := self.steps.get(name := (block, beliefs, content, int(at) + 1))):
                found = sorted(self.step(*name), key=lambda it: it[2])
                known = self.steps[name] = found, [it[2] for it in found], {}
            count = bisect.bisect(known[1], at)
            if (fits := known[2].get(count)) is None:
                fits = {}
                for config, places, _ in known[0][:count]:
                    fits[config] = tuple(map(min, fits[config], places)) if config in fits else places
                kept = []
                for config, places in sorted(fits.items()):
                    if not any(all(map(int.__le__, it, places)) for _, it in kept):
                        kept.append((config, places))
                fits = known[2][count] = tuple(kept)
            if not fits and not content:
                self.blame(kind, at, key, f"lost its route, {words(shown)}")
            elif not fits:
                path = PATHS.get(content[:2])
                could = path and path.block == block and self.is_current(path, content) and any(
                    CONFIGS[n][1] <= at and (it := self.judge(n, path)) and it[1] == content for n in range(self.oldest, len(CONFIGS))
                )
                self.blame("order" if could else "content", at, key, f"was sent {words(content)} after {words(shown)}")
            peer.beliefs[key] = (kind != "eor" and fits or beliefs, at, content)

    def blame(self, check, at, key, text):
        complain(check, f"{self.peer.address} ({self.peer.group}) at {at - T0:.3f} for {show(key)} {text}" + tell(self.peer, key, at))


def tell(peer, key, at):
    if sum(COUNTS[it] for it in list(COUNTS) if it.startswith("FAILED")) > 2000:
        return ""
    block = BLOCK_OF[key]
    lines = [(it[1], f"configuration {n}, in force by {it[2] - T0:.3f}: {difference(CONFIGS[n - 1][0], it[0])}") for n, it in enumerate(CONFIGS) if n and at - 15 < it[1] < at + 1]
    for name, line in zip(NAMES, LINES[block]):
        for it in [it for it in line if 0 < it.sent <= at][-4:] + [it for it in line if at < it.sent < at + 1][:1]:
            paths = [f"{name}.{p.version} (id {p.path_id}, {len(as_path(p))} hops, {[c & 0xFFFF for c in p.communities]})" for p in it.paths]
            lines.append((it.sent, f"{name} {it.why}, acknowledged {it.acked - T0:.3f}, has {paths}"))
    story = peer.story.get(key, [])[-8:] + [(it[0], it[2], it[3]) for it in peer.events if it[1] == key][-8:]
    lines += [(when, f"  => {kind}: {words(content)}") for when, kind, content in story]
    rules = [it[0] for it in CONFIGS if it[1] <= at][-1]
    head = f"\n      {BLOCKS[block].kind} block of class {BLOCKS[block].cls}; rules against the first: {difference(CONFIGS[0][0], rules)}"
    return head + "".join(f"\n      {when - T0:8.3f} {text}" for when, text in sorted(lines))


def spoil(how, peer, outsider):
    """Falsifies the record of one plain client, or of one outside peer."""
    news = [(n, it) for n, it in enumerate(peer.events) if it[2] == "new"]
    n, (at, key, _, content) = next(it for it in reversed(news) if BLOCK_OF[it[1][1]] in of_kind("still")[12:] and sum(map(len, LINES[BLOCK_OF[it[1][1]]])) < 12)
    if how == "content":
        peer.events[n] = (at, key, "new", (*content[:3], 77, *content[4:]))
    elif how in ("gap", "eor", "dup"):
        peer.events += [(now(), key, how, content if how == "dup" else None)]
    elif how == "leak":
        path = next(it for it in PATHS.values() if NO_EXPORT in it.communities)
        outsider.events.append((now(), BLOCKS[path.block].keys[0], "new", (*path[:2], path.communities, None, (), b"")))
    elif how == "order":
        seen = {}
        old = next(seen[it[1], it[3][0]] for _, it in news if seen.setdefault((it[1], it[3][0]), it)[3][1] < it[3][1])
        peer.events.append((now(), *old[1:]))


# ---- The workload

class World:
    def __init__(self, lab):
        self.lab, self.busy, self.versions, self.round = lab, False, {}, 0
        self.tail = re.search(r"(?s)# end\n(.*)", open(f"{lab.files}/stratus.toml").read())[1]
        self.sources = [Source(n) for n in range(len(SOURCES))]
        self.clients = [Client(address_in(group, n), group) for group in [*RANGES, *OUTSIDE] for n in (1, 2)[: 1 + (group in ("plain", "out", "two"))]]
        self.newcomers, self.versions[1], self.down, self.pids = 0, CONFIGS[0][0], set(), {}
        for it in self.clients:
            it.connect()
        for it in self.sources:
            it.come_back()
        background(self.poll)

    def poll(self):
        while True:
            time.sleep(0.002)
            for it in self.sources:
                if it.session.waiting:
                    it.session.poll()

    def rest(self, kind, draw):
        end = now() + draw.expovariate(1 / PACE[kind])
        wait_for(lambda: time.sleep(0.02) or now() > end or not self.busy, 60)
        return self.busy and draw.choice(ACTIONS[kind] or [None])

    def churn(self, draw):
        while self.busy:
            source, block = draw.choice(self.sources), draw.choice(of_kind("random"))
            if source.lock.acquire(timeout=0.01):
                source.announce([block]) if draw.random() < 0.45 else source.withdraw([block], draw.choice([0, 1]) * (source.index == PATH_IDS))
                source.lock.release()
            time.sleep(draw.choice([0, 0.001, 0.02]))

    def hand_over(self, draw):
        """One source announces, and once that is acknowledged the others withdraw."""
        while self.busy:
            blocks, takers = draw.sample(of_kind("hand"), draw.choice([1, 4, 24])), [it for it in self.sources if it.index != BACKUP]
            for _ in range(draw.choice([1, 2, 6])):
                taker = draw.choice(takers)
                with HANDING:
                    if taker.announce(blocks) and taker.session.flushed():
                        COUNTS["handovers"] += len(blocks)
                        for it in takers:
                            it.withdraw(blocks, keep=it is taker)
            time.sleep(draw.choice([0.005, 0.05, 0.3]))

    def source(self, it, draw):
        due = now() + draw.expovariate(1 / (5 * PACE["source"]))
        while self.busy or self.operating or it.doom or not it.up and it.group not in CONFIGS[-1][0]["off"]:
            it.tend()
            if self.busy and now() > due and it.up and ACTIONS["source"]:
                it.act(draw.choice(ACTIONS["source"]), self.sources)
                due = now() + draw.expovariate(1 / (5 * PACE["source"]))
            time.sleep(0.02)

    def client(self, draw):
        def act(it, action, seconds):
            say(it.address, action, seconds)
            if action in ("stall", "crawl"):
                it.was_slow, session = True, it.session
                session.reads, session.rate = action == "crawl", 40_000 * WIDE * (action == "crawl")
                end = now() + seconds
                while self.busy and now() < end:
                    time.sleep(0.05)
                    if "refresh" in ACTIONS["client"] and draw.random() < 0.01:
                        say(it.address, "refresh")
                        session.refresh(draw.choice(FAMILIES))
                # The longest go on through the next round.
                if seconds < 99 or action == "crawl" or self.round == ROUNDS - 1:
                    session.reads, session.rate = True, 0
            elif action == "refresh":
                for family in draw.choices(FAMILIES, k=draw.choice([1, 2, 3])):
                    it.session.refresh(family)
                    time.sleep(draw.choice([0, 0.01, 0.2]))
            elif action == "reconnect":
                it.leave(draw.choice(["reset", "close", "notify"]))
                time.sleep(draw.choice([0, 0.1, 1]))
                it.connect()
            it.busy.release()

        threads = []
        while action := self.rest("client", draw):
            it = draw.choice(self.clients)
            if action == "newcomer":
                self.newcomers, group = self.newcomers + 1, draw.choice([*RANGES, *OUTSIDE])
                if self.newcomers < 28:
                    it = Client(address_in(group, 2 + self.newcomers), group)
                    say(it.address, "is new")
                    if it.connect():
                        self.clients.append(it)
            elif it.session.reads and it.busy.acquire(False):
                threads.append(background(act, it, action, draw.choice([0.3, 1, 3, 6, 99])))
        for it in threads:
            it.join()

    def command(self, draw, *words, once=False):
        end = now() + 60
        while now() < end:
            node = draw.choice([n for n in range(NODES) if n not in self.down])
            done = self.lab.on(node, "timeout", "8", STRATUS, "--json", *words)
            if not done.returncode:
                return json.loads(done.stdout or "{}")
            if "has no session" in done.stderr:
                return {}
            say("refused:", *words[:2], (done.stdout + done.stderr).strip()[:160].replace("\n", " "))
            if once:
                return None
            time.sleep(0.3)
        raise RuntimeError(f"{words} failed for a minute")

    def change(self, draw, rules, *words, once=False):
        """Records `rules` as in force from now on at the earliest, and runs the command."""
        for name in HELD.intersection(CONFIGS[-1][0]["off"]).difference(rules["off"]) if words[:1] != ("peer",) else ():
            self.change(draw, {**CONFIGS[-1][0], "off": []}, "peer", "enable", SOURCES[name])
        doomed = [it for it in self.sources if it.group in rules["off"] and it.group not in CONFIGS[-1][0]["off"]]
        for it in doomed:
            wait_for(lambda: not it.doom, 30)
            it.doom = now()
        say("configuration", len(CONFIGS), *words[:2], difference(CONFIGS[-1][0], rules))
        CONFIGS.append(entry := [rules, now(), NEVER])
        with open(f"{self.lab.files}/next.toml", "w") as file:
            file.write(render(rules) + self.tail)
        done = self.command(draw, *(words or ["config", "apply", "--force"]), *[file.name] * (not words or words[1] == "apply"), once=bool(words))
        if done is None and not once:
            done = self.command(draw, *(words if words[:2] == ("peer", "enable") else ["config", "apply", "--force", file.name]))
        entry[2] = now()
        COUNTS["changes"] += 1
        for it in doomed:
            it.doom_is_done = True
        if done and not once and "version" in done:
            self.versions[done["version"]] = rules
        return done

    def operator(self, draw):
        while action := self.rest("operator", draw):
            old = CONFIGS[-1][0]
            rules = copy.deepcopy(old)
            if action in ("apply", "trial") and ACTIONS["knob"]:
                for _ in range(draw.choice([1, 1, 2, 4])):
                    knob = draw.choice(ACTIONS["knob"])
                    if knob != "off" or action == "apply":
                        turn(rules, knob, draw)
                if render(rules) == render(old):
                    continue
                if action == "apply":
                    self.change(draw, rules)
                else:
                    start, done = now(), self.change(draw, rules, "config", "apply", "--force", "--confirm-within", "1s", once=True)
                    CONFIGS.append(entry := [old, start + 0.9, NEVER])
                    time.sleep(1 if done else 3)
                    while render(old) not in self.command(draw, "config", "show")["text"].replace("\r", "") and now() < start + 40 and done and self.command(draw, "config", "show")["version"] == done["version"]:
                        time.sleep(0.05)
                    if not done:
                        self.change(draw, old)
                    entry[2] = now()
            elif action == "rollback" and len(self.versions) > 1:
                version = draw.choice(sorted(self.versions)[-3:-1])
                if render(self.versions[version]) != render(old):
                    self.change(draw, self.versions[version], "config", "rollback", str(version))
            elif action == "disable":
                name = old["off"][0] if old["off"] else draw.choice(NAMES)
                rules["off"] = [it for it in old["off"] if it != name] if old["off"] else [name]
                HELD.add(name)
                self.change(draw, rules, "peer", "enable" if old["off"] else "disable", SOURCES[name])
            elif action == "clear":
                it = draw.choice(self.sources)
                if it.up and not it.doom:
                    it.doom, session = now(), it.session
                    say("clear", it.group)
                    self.command(draw, "peer", "clear", it.address)
                    it.session.may_end = True
                    if it.session is not session:
                        it.leave("notify")
                    it.doom_is_done = True
        self.operating = False

    def faults(self, draw):
        fault = lambda *words: subprocess.run([LAB, "fault", *map(str, words)], capture_output=True)
        while action := self.rest("fault", draw):
            if not settle(self.lab, 60):
                return complain("session", f"the cluster has not settled for a minute: {cluster(self.lab)}"[:600])
            leader = number((cluster(self.lab) or {}).get("leader") or "n0")
            victims = list({draw.choice([leader, *range(NODES)]) for _ in range(draw.choice([1, NODES // 2]))})
            say("fault:", action, victims, "leader", leader)
            COUNTS["faults"] += 1
            begin, end = dict(
                kill=("kill", "restart"), crash=("crash", "restart"), pause=("pause", "resume"), blip=("pause", "resume"), partition=("partition", "heal"),
                cut=("cut", "heal"), drain=("drain", "undrain"), term=("term-restart", None), wipe=("kill", "wipe-restart"), lose=("lose", "heal"),
            ).get(action, ("cut-peer-link", "heal"))
            victims = victims[:1] if action in ("cut", "wipe") else victims
            more = [draw.choice([n for n in range(NODES) if n != victims[0]])] if action == "cut" else []
            fault(begin, *[draw.choice([3, 20])] * (action == "lose"), *victims, *more)
            self.down = set(victims) if draw.random() < 0.9 else set()
            time.sleep(draw.choice([0.03, 0.1, 0.15, 0.2]) if action == "blip" else draw.choice([0, 0.3, 1, 2.5]))
            if end:
                for _ in range(20):
                    if not fault(end, *victims * (end != "heal")).returncode:
                        break
            if end == "heal" and DELAY:
                fault("delay", DELAY, "all", "port=nodes")
            say("repaired")
            time.sleep(0.3)
            self.down = set()

    def hiccups(self, draw):
        """Holds up one thread of a node, or one connection between two, too briefly for any remedy. That widens every race."""
        while self.busy and ACTIONS["hiccup"]:
            time.sleep(draw.expovariate(4 / PACE["hiccup"]))
            node, other = draw.sample(range(NODES), 2)
            seconds = draw.choice([0.02, 0.05, 0.15, 0.3, 0.5])
            if draw.choice(ACTIONS["hiccup"]) == "lag":
                scope = [node, "port=nodes", f"with={other}", f"connection={draw.randrange(4)}"]
                say("lag", seconds, *scope)
                for ms, rest in (int(300 * seconds), draw.choice([0.5, 1.5])), (0, 0):
                    COUNTS["hiccups"] += not subprocess.run([LAB, "fault", "delay", *map(str, [ms, *scope])], capture_output=True).returncode
                    time.sleep(rest)
                continue
            try:
                if not os.path.exists(f"/proc/{self.pids.get(node)}/task"):
                    self.pids = self.lab.pids()
                tid, name = draw.choice([it for it in threads_of(self.pids[node]).items() if it[1].startswith("worker")])
                go_on = freeze(tid)
            except (OSError, KeyError, IndexError):
                continue
            say("freeze", node, name, seconds)
            COUNTS["hiccups"] += 1
            time.sleep(seconds)
            if go_on():
                # It was killed meanwhile.
                with contextlib.suppress(OSError):
                    os.waitpid(tid, 0x40000000)

    def play(self):
        self.busy = self.operating = True
        draw = lambda n: random.Random(f"{SEED} {self.round} {n}")
        sleepers = [it for it in self.clients if not it.session.reads]
        jobs = [(it,) for it in (self.churn, self.hand_over, self.client, self.operator, self.faults, self.hiccups)] + [(self.source, it) for it in self.sources]

        def guarded(action, *args):
            try:
                action(*args)
            except Exception:
                traceback.print_exc()
                os._exit(2)

        threads = [background(guarded, *it, draw(n)) for n, it in enumerate(jobs)]
        time.sleep(SECONDS * (part := draw("wake").random()))
        for it in sleepers:
            say(it.address, "reads again")
            it.session.reads = True
        time.sleep(SECONDS * (1 - part))
        self.busy = False
        for it in threads:
            it.join()
        for it in self.sources:
            it.session.flushed(30)

    def verdict(self):
        quiet, how = now(), ENV("SPOIL")
        say("quiet")
        if how == "session":
            self.clients[-1].session.end("spoilt")
        if how == "final":
            self.clients[0].parse()
            self.clients[0].table[BLOCKS[0].keys[0]] = {b"spoilt": (0, 0, (), 0, (), b"")}
        everyone = self.clients + self.sources
        readers = lambda: [it for it in everyone if it.session.reads and not it.session.ended]
        while (bad := [(it, wrong) for it in readers() if (wrong := it.wrong())]) and now() < quiet + 31:
            time.sleep(0.3)
        right = now()
        for it, wrong in bad:
            key, due = wrong[0]
            got = [words(p) for p in it.table.get(key, {}).values()]
            complain("final", f"{it.address} ({it.group}) has {len(wrong)} wrong prefixes: {show(key)} is {got}, not {list(map(words, due))}" + tell(it, key, quiet))
        if how:
            spoil(how, self.clients[0], self.clients[-1])
        for it in everyone:
            it.parse()
            Checker(it).run()
            for session in it.sessions:
                if session.ended and not session.may_end and not session.blamed:
                    session.blamed = True
                    complain("session", f"{it.address} ({it.group}) lost its session at {session.ended_at - T0:.3f}: {session.ended}")
            if it.session.reads:
                it.since = max(it.since, right - 5)
        for it in self.clients:
            if it.session.ended:
                it.connect()
        while len(self.clients) > 14:
            self.clients.pop(11).leave("notify")
        say(f"round {self.round}: right after {right - quiet:.1f} s, checked after {now() - quiet:.1f} s", dict(COUNTS))


def check(lab):
    sys.setswitchinterval(0.001)
    gc.disable()
    say(f"seed {SEED}: {NODES} nodes {FLAGS}, threads {THREADS}, bulk {BULK}, delay {DELAY}, slow {SLOW}, pad {PAD}, wide {WIDE}, {PACE}, {ACTIONS}; T0 is", time.strftime("%T", time.gmtime(wall := time.time() - now() + T0)) + f"{wall % 1:.3f}"[1:])
    CONFIGS.append([first_rules(), 0, 0])
    if DELAY:
        lab.fault("delay", DELAY, "all", "port=nodes")
    world = World(lab)
    for world.round in range(ROUNDS):
        world.play()
        world.verdict()
        if COMPLAINTS and not ENV("GO_ON"):
            break
    for it in lab.log("panic|ERROR|afresh|giving up")[:6]:
        say("log:", it[:300])
    return COMPLAINTS or lab.unfinished_change()


if __name__ == "__main__":
    run_lab(check, render(first_rules()), NODES, ["--threads", THREADS, *FLAGS], seconds=120 + 90 * ROUNDS)
