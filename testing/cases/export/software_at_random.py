#!/usr/bin/env python3
"""48 update groups that differ in `software`, policy, location and ADD-PATH, against a model: `software_at_random.py [SEED [ROUNDS]]`.

IPv4 and EVPN routes churn, some in bursts that a node spreads over its threads, while clients stop reading, groups change and nodes
die. No client may be sent what its software fails on, a repeat, a needless withdrawal or a step back. Then every table must be the model's.

CALM=1 has half the clients read slowly and some ask for a refresh, so that a trickle of changes runs ahead of their backlogs.
With STRATUS_SECOND_BIN, some rounds hand the sessions over and back. PLAIN=1 names no software, as a release without that key needs.
CONTROL=1 has the model forget one defect, and must fail. Its number names no bug."""

import dataclasses
import ipaddress
import itertools
import os
import pathlib
import random
import re
import struct
import sys
import time

from common import ROUTER, Lab, attribute, background, update, wait_for
from operating import CONTROL, cli, said
from speakers import V4, Speaker, route, run_lab, say, settle

SEED, ROUNDS = (int(it) for it in [*sys.argv[1:], *("1", "6")[len(sys.argv) - 1 :]])
EVPN, DEPTH, PREFIXES = (25, 70), 2, int(os.environ.get("PREFIXES", "2400"))
CALM = "CALM" in os.environ
FRR, GOBGP, EXABGP = "frr-8.4", "gobgp-3.10", "exabgp-4.2"
SOFTWARE = ["conforming"] * 4 if os.environ.get("PLAIN") else ["conforming", FRR, GOBGP, EXABGP]
EXPORTS = ["any", "low", "longer"]
# The numbers of the sources, the nearest first. The last of them withdraws only the routes that are TRANSIENT.
RANKINGS = {"east": [0, 1, 2, 3], "west": [2, 1, 0, 3]}
# Further attributes, and the programs that fail on them. IPv4 routes have only the first two.
EXTRAS = [
    (b"", set()),
    (attribute(0xC0, 16, bytes.fromhex("800b000000000001")), set() if CONTROL else {GOBGP}),
    (attribute(0xC0, 22, bytes([0, 6, 0, 0, 1]) + bytes(range(1, 5))), set()),
    (attribute(0xC0, 22, bytes([0, 6, 0, 0, 1]) + bytes(range(1, 17))), {FRR, EXABGP}),
    (attribute(0xC0, 22, bytes([0, 11, 0, 0, 1]) + bytes(range(1, 8))), {FRR}),
]
Key = tuple[tuple[int, int], bytes]


def multicast(number: int) -> Key:
    """An EVPN route of type 3. Every third has an IPv6 originator."""
    originator = ipaddress.ip_address("192.0.2.1" if number % 3 else "2001:db8::7").packed
    body = struct.pack("!HHIIB", 0, 65000, number % 5, number, 8 * len(originator)) + originator
    return EVPN, bytes([3, len(body)]) + body


KEYS = {V4: [route(V4, f"16.{n % 200}.{n // 200}.0/24") for n in range(PREFIXES)], EVPN: [multicast(n) for n in range(PREFIXES // 4)]}
TRANSIENT = {key for keys in KEYS.values() for key in keys[:60]}


@dataclasses.dataclass(frozen=True)
class Group:
    """That of one client."""

    software: str
    export: str
    location: str
    add_path: bool

    def text(self, number: int) -> str:
        lines = [f"[group.g{number}]", 'role = "client"', "passive = true", 'families = ["ipv4", "evpn"]']
        lines += [f'export = "{self.export}"', f'location = "{self.location}"'] + [f"add_path.send = {DEPTH}"] * self.add_path
        lines += [f'software = "{self.software}"'] * (self.software != "conforming")
        return "\n".join([*lines, f"# end of g{number}", ""])

    def takes(self, key: Key, failing: set[str]) -> bool:
        is_refused = self.export == "low" and key[0] == V4 and key[1][2] >= 100
        return not (is_refused or self.software in failing or self.software == FRR and key[0] == EVPN and len(key[1]) > 20)


class Client(Speaker):
    """Also reads EVPN."""

    def _change(self, family: tuple[int, int], field: bytes, found: dict | None) -> None:
        while field:
            path_id, field = (int.from_bytes(field[:4], "big"), field[4:]) if self.add_path else (0, field)
            end = 2 + field[1] if family == EVPN else 1 + (field[0] + 7) // 8
            key, field = (family, field[:end]), field[end:]
            self.seen(self, key, path_id, found)
            if found:
                self.table.setdefault(key, {})[path_id] = found
            else:
                self.table.get(key, {}).pop(path_id, None)


draw = random.Random(SEED)
GROUPS = [Group(*it) for it in itertools.product(SOFTWARE, EXPORTS, RANKINGS, (False, True))]
ADDRESSES = [f"198.19.0.{n + 1}" for n in range(len(GROUPS))]
SOURCES = draw.sample(range(len(GROUPS)), 4)


def configuration() -> str:
    costs = lambda ranking: "{ " + ", ".join(f'"{ADDRESSES[SOURCES[it]]}/32" = {n + 1}' for n, it in enumerate(ranking)) + " }"
    text = ROUTER + '[policy.low]\ndefault = "accept"\nterm = [{ match.prefix = ["16.100.0.0/14 le 24", "16.104.0.0/13 le 24",'
    text += ' "16.112.0.0/12 le 24", "16.128.0.0/9 le 24"], match.family = ["ipv4"], then.action = "reject" }]\n'
    text += '[policy.longer]\ndefault = "accept"\nterm = [{ then.prepend = 2 }]\n'
    text += f"[igp]\ncosts = {costs(RANKINGS['east'])}\n"
    text += "".join(f"[igp.location.{name}]\ncosts = {costs(it)}\n" for name, it in RANKINGS.items())
    text += "".join(it.text(n) for n, it in enumerate(GROUPS))
    return text + "".join(f'[[peer]]\naddress = "{it}"\ngroup = "g{n}"\n' for n, it in enumerate(ADDRESSES))


def version_of(found: dict) -> int:
    return struct.unpack("!III", found[32])[2]


class Search:
    """The peers, what they have sent, and the complaints."""

    def __init__(self, lab: Lab) -> None:
        self.lab, self.failures, self.floors, self.refreshing = lab, [], {}, set()
        # By version, its source and the programs that fail on it; by source and key, its version.
        self.sent, self.held = [], [{} for _ in SOURCES]
        # Each client's groups since its table was last right.
        self.groups = {address: [it] for address, it in zip(ADDRESSES, GROUPS)}
        options = {"seen": self.seen, "buffer": 8192, "patience": 30, "refresh": True}
        self.peers = [Client(address, [V4, EVPN], 90, add_path=int(it.add_path), **options) for address, it in zip(ADDRESSES, GROUPS)]
        for family, keys in KEYS.items():
            for at in range(0, len(keys), 4):
                self.announce(3, keys[at : at + 4], 0)
            for it in self.peers:
                it.end_of_rib(family)

    def seen(self, peer: Client, key: Key, path_id: int, found: dict | None) -> None:
        paths, groups = peer.table.get(key, {}), self.groups[peer.address]
        problems = ["a repeat or a needless withdrawal"] * (paths.get(path_id) == found and not (found and peer in self.refreshing))
        if found:
            source, failing = self.sent[version := version_of(found)]
            problems += ["a step back"] * (version < self.floors.get((peer, key, source), 0))
            problems += ["a route that it must not get"] * (not any(it.takes(key, failing) for it in groups))
            self.floors[peer, key, source] = version
        elif list(paths) == [path_id] and key not in TRANSIENT and all(peer is not self.peers[it] for it in SOURCES):
            problems += ["a gap"] * all(it.takes(key, {FRR, GOBGP, EXABGP}) for it in groups)
        self.failures += [f"{peer.address} of {groups} was sent {it}: {key[1].hex()}" for it in problems]

    def announce(self, source: int, keys: list[Key], extra: int) -> None:
        peer, (more, failing) = self.peers[SOURCES[source]], EXTRAS[extra]
        self.sent.append((source, failing))
        self.held[source].update(dict.fromkeys(keys, len(self.sent) - 1))
        more += attribute(0xC0, 32, struct.pack("!III", 1, 1, len(self.sent) - 1))
        # A route that returns from another origin AS moves to another position.
        path = attribute(0x40, 2, struct.pack("!BBI", 2, 1, draw.randrange(1, 300)))
        usual = attribute(0x40, 1, b"\0") + path + attribute(0x40, 5, struct.pack("!I", 100)) + more + attribute(0xC0, 200, bytes(400 * CALM))
        fields = [b"".join(it[1] for it in keys[at : at + 100]) for at in range(0, len(keys), 100)]
        reach = lambda field: attribute(0x80, 14, struct.pack("!HBB", *EVPN, 4) + peer.id + b"\0" + field)
        each = (update(usual + attribute(0x40, 3, peer.id), it) if keys[0][0] == V4 else update(reach(it) + usual) for it in fields)
        peer.send(b"".join(each))

    def change(self, count: int) -> None:
        source, family = draw.randrange(len(SOURCES)), draw.choice([V4, EVPN])
        among = KEYS[family][:60] if count == 1 and draw.random() < 0.5 else KEYS[family]
        keys, kinds = draw.sample(among, min(count, len(among))), 2 if family == V4 else len(EXTRAS)
        if TRANSIENT.issuperset(keys) and draw.random() < 0.4:
            for it in range(len(SOURCES)):
                self.withdraw(it, keys)
        elif source < 3 and draw.random() < 0.4:
            self.withdraw(source, keys)
        else:
            for at in range(0, len(keys), size := 3 if CALM else count):
                self.announce(source, keys[at : at + size], draw.randrange(kinds))

    def withdraw(self, source: int, keys: list[Key]) -> None:
        peer = self.peers[SOURCES[source]]
        for key in keys:
            self.held[source].pop(key, None)
        peer.send(b"".join(peer.withdrawal(keys[at : at + 100]) for at in range(0, len(keys), 100)))

    def difference(self) -> str | None:
        for number, peer in enumerate(self.peers):
            group = self.groups[peer.address][-1]
            for key in KEYS[V4] + KEYS[EVPN]:
                ranked = [(it, self.held[it][key]) for it in RANKINGS[group.location] if key in self.held[it]]
                taken = [version for it, version in ranked[: DEPTH if group.add_path else 1] if SOURCES[it] != number]
                due = sorted((it, group.export == "longer") for it in taken if group.takes(key, self.sent[it][1]))
                has = sorted((version_of(it), len(it[2]) > 6) for it in list(peer.table.get(key, {}).values()))
                if has != due:
                    return f"{peer.address} of {group} has {has} for {key[1].hex()}, and not {due}"
        return None

    def regroup(self, plan: random.Random) -> None:
        text = cli(self.lab, "config", "show").stdout
        for number in plan.sample(range(len(GROUPS)), 16):
            groups = self.groups[ADDRESSES[number]]
            key, values = plan.choice([("software", SOFTWARE)] * 3 + [("export", EXPORTS), ("location", [*RANKINGS])])
            groups.append(dataclasses.replace(groups[-1], **{key: plan.choice(values)}))
            text = re.sub(rf"(?s)\[group\.g{number}\].*?# end of g{number}\n", groups[-1].text(number), text)
        (file := pathlib.Path(self.lab.files, "shown.toml")).write_text(text, encoding="utf-8")
        done = cli(self.lab, "config", "apply", "--force", "--allow-loss", file)
        self.failures += [said(done)] * bool(done.returncode)

    def play(self, plan: random.Random) -> None:
        """One round."""
        for it in plan.sample(self.peers, plan.choice([0, 4, 16])):
            it.reads = False
        for it in plan.sample(self.peers, 24 * CALM):
            it.rate = plan.choice([8_000, 20_000, 60_000])
        is_churning = [True]

        def churn() -> None:
            for turn in itertools.takewhile(lambda _: is_churning, itertools.count(1)):
                self.change(PREFIXES if turn in (1, 2, 3, 400 if CALM else 60) else 1 if CALM else draw.choice([1, 1, 5, 40]))
                time.sleep(0.02)

        churner, fault = background(churn), plan.choice([None, "kill", "crash", "drain"] + ["upgrade"] * 3 * ("STRATUS_SECOND_BIN" in os.environ))
        time.sleep(1 + 5 * CALM)
        for it in plan.sample(self.peers, 6 * CALM):
            self.refreshing.add(it)
            it.refresh(plan.choice([V4, EVPN]))
        victim, delay = plan.choice([1, 2]), plan.random()
        striker = background(lambda: time.sleep(delay) or fault in (None, "upgrade") or self.lab.fault(fault, victim))
        time.sleep(plan.choice([0, 3]) * CALM)
        self.regroup(plan)
        striker.join()
        for _ in range(2 * (fault == "upgrade")):
            self.lab.fault("upgrade")
        time.sleep(1.5 + 4 * CALM)
        is_churning.clear()
        for it in self.peers:
            it.reads, it.rate = True, 0
        churner.join()
        wait_for(lambda: time.sleep(0.5) or not self.difference(), 60)
        self.failures += filter(None, [self.difference(), *(it.ended and f"{it.address}: {it.ended}" for it in self.peers)])
        for it in self.groups.values():
            del it[:-1]
        # Each refresh begins and ends with a marker.
        if not wait_for(lambda: all(len(it.refreshes) == 2 for it in self.refreshing), 30):
            self.failures.append("a refresh does not end")
        while self.refreshing:
            self.refreshing.pop().refreshes.clear()
        if fault not in (None, "upgrade"):
            self.lab.fault("undrain" if fault == "drain" else "restart", victim)
            assert settle(self.lab)
        say(f"{fault}: {sum(it.updates for it in self.peers)} UPDATEs, {len(self.failures)} failures")


def check(lab: Lab) -> list[str]:
    for name in "STRATUS_NO_WAIT", "STRATUS_ALLOW_LOSS":
        del os.environ[name]
    os.environ["XDG_STATE_HOME"] = f"{lab.files}/notes"
    search, plan = Search(lab), random.Random(-SEED - 1)
    for _ in itertools.takewhile(lambda _: not search.failures, range(ROUNDS)):
        search.play(plan)
    return search.failures[:8] + lab.log("ERROR|panic")[:3]


run_lab(check, configuration(), flags=["--threads", os.environ.get("THREADS", "1,6,8")])
