#!/usr/bin/env python3
"""RT-constrain against a model of its own: `memberships_at_random.py SEED [ROUNDS]`.

Each round mixes a few of DO's activities for a moment, lets the input go quiet, and compares every table with the model.
Every message is judged too. It must be no repeat, no step back, no withdrawal of a route that the peer lacks or has
wanted all through the round, and no route that it never asked for in that round. End-of-RIB and the end of a refresh
must follow all routes that were wanted throughout. CONTROL=1 hides one membership from the cluster, and must fail.
"""

import collections
import os
import pathlib
import random
import struct
import sys
import time

from common import ROUTER, STRATUS, attribute, background, update, wait_for
from speakers import VPN, Speaker, route, run_lab, say, settle

RTC, EVPN, MVPN, VPLS, FLOW = (1, 132), (25, 70), (1, 5), (25, 65), (1, 134)
FAMILIES = [VPN, EVPN, MVPN, VPLS, FLOW]
SEED, ROUNDS = int(sys.argv[1]), int((sys.argv[2:] or [12])[0])
DO = os.environ.get("DO", "members routes stall refresh export import fault reconnect restart").split()
ROUTES, NODES = int(os.environ.get("ROUTES", "1500")), int(os.environ.get("NODES", "3"))
TARGETS, ADDED = [1, 2, 3, 4, 5, 6, 256, 257, 511, 70000], 7
FAULTS = [("kill", "restart"), ("crash", "restart"), ("pause", "resume"), ("partition", "heal"), ("drain", "undrain")]
dice = random.Random(SEED)
found, counts = [], collections.Counter()


def key_of(n):
    rd, address = struct.pack("!HHI", 0, 65000, n % 50), struct.pack("!BHB", 10, n, 0)
    return {
        0: (EVPN, bytes([3, 17]) + rd + bytes(4) + b"\x20" + address),
        1: (MVPN, bytes([1, 12]) + rd + address),
        2: (VPLS, bytes([0, 12]) + rd + address),
        3: (FLOW, bytes([13]) + rd + bytes([1, 24]) + address[:3]),
    }.get(n % 11) or route(VPN, f"10.{n >> 8}.{n & 255}.0/24", n % 50)


KEYS = [key_of(n) for n in range(ROUTES)]
CLASS = {key: n % 4 for n, key in enumerate(KEYS)}


def target(n):
    return struct.pack("!HHI", 2, 65000, n)


def random_membership():
    """Its key, and the targets that it matches."""
    bits = dice.choice([96] * 22 + [95, 94, 88, 87, 80, 93, 32, 0])
    asn = struct.pack("!I", dice.choice([65000, 7]))

    def head(n):
        return int.from_bytes(asn + target(n), "big") >> (96 - bits) << (96 - bits)

    value = head(dice.choice([*TARGETS, ADDED]))
    key = (RTC, bytes([bits]) + value.to_bytes(12, "big")[: (bits + 7) // 8])
    return key, frozenset(n for n in [*TARGETS, ADDED] if head(n) == value)


def configuration(refused, retargeted):
    group = """role = "client"
hold_time = 30
families = ["vpnv4", "evpn", "ipv4-mvpn", "vpls", "vpnv4-flowspec", "rt-constrain"]
graceful_restart = true
accept_own = true
import = "in"
export = "out"
"""
    return f"""{ROUTER}
[group.one]
{group}
[group.all]
{group}
add_path.send = "all"
add_path.families = ["vpnv4", "evpn", "ipv4-mvpn", "vpls", "vpnv4-flowspec", "rt-constrain"]
[[peer]]
address = "198.19.0.0/24"
group = "one"
[[peer]]
address = "198.19.1.0/24"
group = "all"
[policy.out]
default = "accept"
term = [{{ match.community = ["1:{refused}"], then.action = "reject" }}]
[policy.in]
default = "accept"
term = [{{ match.community = ["1:{retargeted}"], then.add_community = ["rt:65000:{ADDED}"] }}]
"""


class Model:
    """Each list has all states since the round began. A route's state maps its sources to (version, targets)."""

    def __init__(self):
        self.routes, self.policies, self.version = {key: [{}] for key in KEYS}, [(8, 9)], 0

    def offer(self, pe, key, paths, policy, wanted):
        if CLASS[key] == policy[0]:
            return {}
        added = CLASS[key] == policy[1] and ADDED in wanted
        # Odd versions have ACCEPT_OWN. Not all MVPN routes have a route distinguisher, so none returns.
        chosen = [it for it in sorted(paths)[: 2 if pe.add_path else 1] if it != pe.n or paths[it][0] % 2 and key[0] != MVPN]
        return {it: paths[it][0] for it in chosen if added or not wanted.isdisjoint(paths[it][1])}

    def offers(self, pe, key):
        # The two sources' streams have no order between them.
        best, backup = ([{n: it[n]} if n in it else {} for it in list(self.routes[key])] for n in (0, 1))
        routes = (a | b for a in reversed(best) for b in reversed(backup))
        states = ((a, b, c) for a in routes for b in set(self.policies) for c in set(pe.filters))
        return (self.offer(pe, key, *it) for it in states)

    def wrong(self, pe):
        for key in KEYS:
            due = self.offer(pe, key, self.routes[key][-1], self.policies[-1], pe.filters[-1])
            held = sorted(map(stamp, list(pe.table.get(key, {}).values())))
            if sorted(due.items()) != held:
                return f"{pe.address} holds {held} of {key}, and not {due}"
        return None


model = Model()


def stamp(value):
    return struct.unpack("!4xII", value[32])


class Hook(list):
    def __init__(self, action):
        self.action = action

    def append(self, it):
        self.action(it)
        super().append(it)


class Pe(Speaker):
    """Numbers 0 and 1 are the sources, some have ADD-PATH, and number 4 has no RT-constrain."""

    def __init__(self, n, old=None, restarted=False):
        self.n, self.members, self.newest = n, {}, old.newest if old else {}
        self.filters = list(old.filters) if restarted else [frozenset()]
        self.asked, self.fresh = set(), {}
        if n == 4:
            self.filters = [frozenset([*TARGETS, ADDED])]
        self.stale = self.filters[-1]
        several = n in (1, 2, 5, 8)
        options = {"hold": 30, "refresh": n % 2 == 1, "buffer": 4096, "restart": 60, "patience": 15}
        super().__init__(
            f"198.19.{int(several)}.{n + 1}", FAMILIES + [RTC] * (n != 4), add_path=int(several),
            restarted=restarted, forwarding=restarted, **options,
        )

    def _read(self):
        self.ends_of_rib = Hook(lambda family: self.is_whole(family, self.table, "End-of-RIB"))
        self.refreshes = Hook(self.marker)
        super()._read()

    def complain(self, kind, text):
        counts[kind] += 1
        if counts[kind] <= 3:
            found.append(f"{kind}: {self.address} {text}")
            say(found[-1])

    def is_whole(self, family, held, what):
        if self.ended:
            return
        counts["ends"] += 1
        if lacks := [it for it in KEYS if it[0] == family and it not in held and all(model.offers(self, it))]:
            self.complain(f"early {what}", f"lacks {len(lacks)}, such as {lacks[0]} {model.routes[lacks[0]]}")

    def marker(self, body):
        afi, subtype, safi = struct.unpack("!HBB", body)
        if subtype == 1:
            self.fresh[afi, safi] = set()
        else:
            self.is_whole((afi, safi), self.fresh.pop((afi, safi)), "end of a refresh")

    def announcement(self, keys, more=b"", length=0):
        family = keys[0][0]
        hop = {VPN: bytes(8) + self.id, FLOW: b""}.get(family, self.id)
        reach = struct.pack("!HBB", *family, len(hop)) + hop + b"\0" + self._nlri(keys, 0, 16)
        usual = attribute(0x40, 1, b"\0") + attribute(0x40, 2, b"") + attribute(0x40, 5, struct.pack("!I", 100 - length))
        return update(attribute(0x80, 14, reach) + usual + more)

    def _change(self, family, field, value):
        at = 0
        while at < len(field) and family != RTC:
            path = field[at : at + 4 * self.add_path]
            at += len(path)
            end = at + {VPN: 1 + (field[at] + 7) // 8, FLOW: 1 + field[at]}.get(family, 2 + field[at + 1])
            bits, at = field[at:end], end
            self.judge((family, bytes([bits[0] - 24]) + bits[4:] if family == VPN else bits), path, value)

    def judge(self, key, path, value):
        if self.ended:
            return
        counts["routes"] += 1
        paths = self.table.setdefault(key, {})
        if value:
            source, version = stamp(value)
            self.fresh.get(key[0], set()).add(key)
            if paths.get(path) == value and key[0] not in self.asked:
                self.complain("repeat", f"{key} {version} class {CLASS[key]} {model.routes[key]} {model.policies}")
            if version < self.newest.get((key, source), 0):
                self.complain("step back", f"{key} {version} {model.routes[key]}")
            if not any(it.get(source) == version for it in model.offers(self, key)):
                self.complain("not asked for", f"{key} {version} {model.routes[key]} {set(self.filters)}")
            self.newest[key, source], paths[path] = version, value
        elif not paths.pop(path, None):
            self.complain("needless withdrawal", f"{key} class {CLASS[key]} {model.routes[key]} {model.policies}")
        elif not paths and not self.add_path and all(model.offers(self, key)):
            self.complain("gap", f"{key} {model.routes[key]} {set(self.filters)} {model.policies}")
        if not paths:
            del self.table[key]

    def note_filter(self):
        self.filters.append(self.stale.union(*self.members.values()))

    def change_membership(self, adds=False):
        if self.n == 4:
            return
        counts["memberships"] += 1
        if not adds and dice.random() < len(self.members) / 6:
            key, change = dice.choice(list(self.members)), self.withdrawal
            del self.members[key]
        else:
            (key, matched), change = random_membership(), self.announcement
            self.members[key] = matched
        self.note_filter()
        if not (os.environ.get("CONTROL") and self.n == 3):
            self.send(change([key]))

    def begin(self):
        for _ in range(3):
            self.change_membership(True)
        if self.n != 4:
            self.stale = frozenset()
            self.note_filter()
            self.end_of_rib(RTC)
        for family in FAMILIES:
            self.end_of_rib(family)
        return self


def change_route(source, key, withdraws):
    paths = dict(model.routes[key][-1])
    model.version += 1
    if withdraws:
        paths.pop(source.n, None)
        data = source.withdrawal([key])
    else:
        keeps = source.n in paths and dice.random() < 0.3
        targets = paths[source.n][1] if keeps else dice.sample(TARGETS, dice.choice([1, 1, 2, 3]))
        paths[source.n] = (model.version, targets)
        more = attribute(0xC0, 8, struct.pack("!HH", 1, CLASS[key]) + b"\xff\xff\0\1" * (model.version % 2))
        more += attribute(0xC0, 16, b"".join(map(target, targets)))
        more += attribute(0xC0, 32, struct.pack("!III", 1, source.n, model.version)) + attribute(0xC0, 200, bytes(200))
        data = source.announcement([key], more, source.n)
    model.routes[key].append(paths)
    source.send(data)


def strike(lab, fault, undo, node, after):
    time.sleep(after)
    lab.fault(fault, node)
    time.sleep(1.5)
    lab.fault(undo, *[node] * (undo != "heal"))
    counts["faults"] += 1


def apply(lab, policies):
    for policy in policies:
        file = pathlib.Path(lab.files, "changed.toml")
        file.write_text(
            pathlib.Path(lab.files, "stratus.toml").read_text()
            .replace('"1:8"', f'"1:{policy[0]}"').replace('"1:9"', f'"1:{policy[1]}"')
        )
        model.policies.append(policy)
        for turn in range(60):
            if not lab.on(turn % NODES, "timeout", "5", STRATUS, "config", "apply", "--force", str(file)).returncode:
                break
            time.sleep(0.2)
        counts["changes of policy"] += 1
        time.sleep(0.3)


def play(lab, pes, doing):
    helpers, policies = [], [model.policies[-1]]
    if "fault" in doing:
        plan = (*dice.choice(FAULTS), dice.randrange(NODES), dice.random() * 1.5)
        say(" ", plan)
        helpers.append(background(strike, lab, *plan))
    for _ in range(dice.randint(1, 3) * ("export" in doing or "import" in doing)):
        policies.append(tuple(dice.randrange(5) if it in doing else old for it, old in zip(["export", "import"], policies[-1])))
    helpers.append(background(apply, lab, policies[1:]))
    busy = dice.sample(KEYS, 20)
    for _ in range(100):
        time.sleep(0.02)
        pe = dice.choice(pes)
        for _ in range(dice.choice([0, 1, 1, 4]) * ("members" in doing)):
            pe.change_membership()
        for _ in range(8 * ("routes" in doing)):
            change_route(dice.choice(pes[:2]), dice.choice(dice.choice([busy, KEYS])), dice.random() < 0.25)
        if "stall" in doing and dice.random() < 0.2:
            pe.reads, pe.rate = dice.choice([(False, 0), (False, 0), (True, 40_000), (True, 0)])
        if "refresh" in doing and dice.random() < 0.1:
            pe.asked.add(family := dice.choice([VPN] * 4 + FAMILIES))
            pe.refresh(family)
        for how in ("reconnect", "restart"):
            if how in doing and dice.random() < 0.04 and pe.n > 1 and pe is pes[pe.n]:
                wait_for(pe.acknowledged, 10)
                pe.hang_up(True)
                pes[pe.n] = connect(pe.n, pe, how == "restart")
    for it in helpers:
        it.join()
    for pe in pes:
        pe.reads, pe.rate = True, 0


def connect(*how):
    for _ in range(100):
        time.sleep(0.1)
        try:
            return Pe(*how).begin()
        except OSError as error:
            say(error)
    raise TimeoutError(how)


def compare(lab, pes):
    def is_quiet():
        before = counts["routes"]
        time.sleep(0.6)
        return before == counts["routes"] and not any(model.wrong(it) or it.fresh or VPN not in it.ends_of_rib for it in pes)

    if not settle(lab):
        found.append("the cluster does not settle")
    found.extend(lab.unfinished_change() if len(model.policies) > 1 else [])
    if not wait_for(lambda: all(it.acknowledged() for it in pes if not it.ended) and is_quiet(), 30):
        found.append(f"after 30 s: {[(model.wrong(it), list(it.fresh), len(it.ends_of_rib)) for it in pes]}")
    found.extend(f"{it.address}: {it.ended}" for it in pes if it.ended)
    pe = dice.choice(pes)
    held = sum(len(paths) for key, paths in pe.table.items() if key[0] == VPN)

    def said():
        lines = lab.on(0, STRATUS, "show", "peer", pe.address).stdout.splitlines()
        return [it.split()[3].replace(",", "") for it in lines if it.split()[:1] == ["vpnv4"]]

    if not wait_for(lambda: said() == [str(held)], 5):
        found.append(f"`show peer` says that {pe.address} was sent {said()}, and it holds {held}")
    for states in [model.policies, *model.routes.values(), *(it.filters for it in pes)]:
        del states[:-1]
    for pe in pes:
        pe.asked.clear()


def check(lab):
    assert settle(lab)
    pes = [connect(n) for n in range(9)]
    for key in KEYS:
        for source in dice.choice([pes[:1], pes[1:2], pes[:2]]):
            change_route(source, key, False)
    compare(lab, pes)
    for turn in range(ROUNDS):
        if found:
            break
        doing = [it for it in DO if "DO" in os.environ or dice.random() < (0.85 if it == "members" else 0.45)]
        say(turn, *doing)
        play(lab, pes, doing)
        compare(lab, pes)
    say(dict(counts))
    return found + lab.log("panic|ERROR")[:3]


run_lab(check, configuration(8, 9), NODES, seconds=400)
