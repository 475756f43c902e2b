#!/usr/bin/env python3
"""Holds docs/graceful-restart.md against the wire: `restart_promises.py ROW [HOW]`. Each row is a function below.

OUTAGE says how the cluster is lost, and PREFIXES is the size of the table."""

import os
import pathlib
import socket
import struct
import sys
import time

from common import STRATUS, attribute, background, message, wait_for
from speakers import V4, V6, VPN, Speaker, number, route, run_lab, say, settle

RTC, STALE, NO_LLGR = (1, 132), bytes.fromhex("ffff0006"), bytes.fromhex("ffff0007")
ROW, HOW = (*sys.argv[1:], "")[:2]
PREFIXES = int(os.environ.get("PREFIXES", "60000"))
KEYS = [(V4, b"\x18" + ((16 << 16) + 7 * n).to_bytes(3, "big")) for n in range(PREFIXES)]
GROUP = """hold_time = 9
families = ["ipv4", "ipv6", "vpnv4", "rt-constrain"]
graceful_restart = true
long_lived_stale_time = 100
import = "in"
"""
CONFIG = f"""
[router]
asn = 65000
router_id = "198.18.0.1"
addresses = ["198.18.0.1"]
deferral_time = 180
[group.clients]
role = "client"
add_path = {{ send = "all", receive = true, families = ["ipv4"] }}
{GROUP}
[group.core]
role = "non-client"
rt_constrain.send = "memberships"
{GROUP}
[[peer]]
address = "198.19.0.0/24"
group = "clients"
[[peer]]
address = "198.19.255.0/24"
group = "core"
[policy.in]
default = "accept"
term = [{{ match.community = ["1:999"], then.add_community = ["2:2"] }}]
"""
TERMS = {"strip": 'remove_community = ["*:*"]', "bare": "remove_attribute = [8]", "refuse": 'add_community = ["no-llgr"]'}
if HOW in TERMS:
    CONFIG = CONFIG.replace('match.community = ["1:999"], then.add_community = ["2:2"]', f"then.{TERMS[HOW]}")
    CONFIG = CONFIG.replace('import = "in"', 'import = "in"' + '\nexport = "in"' * (HOW != "refuse"))
OUTAGES = {
    "power": (["kill all"], 0, "restart all"),
    "pause": (["pause all"], 10, "resume all"),
    "short": (["pause all"], 3.5, "resume all"),
    "links": (["cut-peer-link all"], 8.3, "heal"),
    "majority": (["kill 0 1"], 1, "restart 0 1"),
    "split": (["cut 0 1", "cut 1 2", "cut 0 2"], 10, "heal"),
}
found = []


class Router(Speaker):
    """Keeps our OPEN and all changes. It offers the N bit, and with `long` long-lived graceful restart."""

    def __init__(self, address, families=(V4,), restart=60, long=0, **options):
        self.changes, self.late = [], []
        more = b"".join(struct.pack("!HBB", *it, 0x80) + long.to_bytes(3, "big") for it in families)
        more = bytes([71, len(more)]) + more if long else b""
        super().__init__(address, families, restart=restart and restart | 0x4000, more=more, seen=Router.note, **options)

    def _read(self):
        try:
            self.open = self.socket.recv(4096, socket.MSG_PEEK)
        except OSError as error:
            self.end(str(error))
        super()._read()

    def note(self, key, path, value):
        self.changes.append((key, value))
        if key[0] in self.ends_of_rib:
            self.late.append(key)
        if self.table.get(key, {}).get(path) == value and HOW != "refresh" and len(found) < 5:
            found.append(f"{self.address} got what it had of {key}: {value}")

    def has_r_bit(self):
        at = 29
        while self.open[at] != 64:
            at += 2 if self.open[at] == 2 else 2 + self.open[at + 1]
        return self.open[at + 2] >= 0x80

    def load(self, keys, communities=b"", **options):
        more = attribute(0xC0, 8, b"\0\1\0\1" + communities)
        self.send(b"".join(self.announcement(keys[at : at + 50], more, **options) for at in range(0, len(keys), 50)))

    def marked(self):
        values = [it for paths in list(self.table.values()) for it in list(paths.values())]
        return sum(STALE in it.get(8, b"") for it in values), len(values)


def connect(*words, **options):
    for _ in range(100):
        try:
            return Router(*words, patience=2, **options)
        except OSError:
            time.sleep(0.2)
    raise TimeoutError(words)


def expect(what, condition, seconds=15):
    if not wait_for(lambda: condition() or time.sleep(0.05), seconds):
        found.append(what() if callable(what) else what)
        say(found[-1])


def command(lab, *words):
    for node in [0, 1, 2] * 3:
        done = lab.on(node, "timeout", "10", STRATUS, *words)
        if not done.returncode:
            return done.stdout
    raise OSError(done.stderr)


def change(lab, old, new, words=("apply", "--force")):
    file, text = pathlib.Path(lab.files, "changed.toml"), pathlib.Path(lab.files, "stratus.toml").read_text()
    assert old in text
    file.write_text(text.replace(old, new))
    return command(lab, "config", *words, str(file))


def blackout(lab, *peers):
    time.sleep(1.5)
    faults, seconds, undo = OUTAGES[os.environ.get("OUTAGE", "power")]
    for fault in faults:
        lab.fault(*fault.split())
    time.sleep(seconds)
    for it in peers:
        it.hang_up(True)
    time.sleep(0.3)
    lab.fault(*undo.split())
    time.sleep(3 * bool(seconds))


def target(n):
    return struct.pack("!HHI", 2, 65000, n)


def membership(n):
    return (RTC, b"\x60" + struct.pack("!I", 65000) + target(n))


def constrained(lab):
    """A source obeys RFC 4684: it sends what we ask for, and its End-of-RIB after ours in rt-constrain.
    After a blackout the PE returns later than it. HOW is `core` if it is sent memberships, and not the default."""
    keys = [route(VPN, f"10.0.{n}.0/24") for n in range(100)]

    def serve(source):
        source.end_of_rib(RTC)
        has_sent = has_ended = False
        while not source.ended:
            may_end, is_asked = RTC in source.ends_of_rib, bool(source.table)
            time.sleep(0.3)
            if is_asked and not has_sent:
                has_sent = source.send(source.announcement(keys, attribute(0xC0, 16, target(1))))
            if may_end and not has_ended:
                has_ended = True
                source.end_of_rib(VPN)

    def both():
        source = connect("198.19.255.1" if HOW == "core" else "198.19.0.1", [VPN, RTC])
        background(serve, source)
        time.sleep(2)
        say("before the PE is there, the source has", list(source.table), "and End-of-RIB in", source.ends_of_rib)
        pe = connect("198.19.0.2", [VPN, RTC])
        pe.send(pe.announcement([membership(1)]) + pe.announcement([route(VPN, "10.9.0.0/24")], attribute(0xC0, 16, target(1))))
        pe.end_of_rib(RTC)
        pe.end_of_rib(VPN)
        expect("the PE gets no table", lambda: VPN in pe.ends_of_rib and all(it in pe.table for it in keys))
        return source, pe

    blackout(lab, *both())
    _, pe = both()
    late = [it for it in pe.late if it[0] == VPN]
    expect(f"{len(late)} of {len(keys)} routes came after End-of-RIB, at which the PE dropped them", lambda: not late, 0)


def deferral(lab):
    """After a blackout, HOW happens while a client waits for the feed, or just as that wait ends."""
    feed, client = connect("198.19.0.1", [V4, V6]), connect("198.19.0.2")
    six = route(V6, "2400::/32")
    feed.load(KEYS)
    feed.load([six])
    expect("no table", lambda: len(client.table) == PREFIXES)
    expect("the R bit is set at a first start", lambda: not client.has_r_bit(), 0)
    blackout(lab, feed, client)
    client = connect(client.address, refresh=True)
    if HOW == "twice":
        time.sleep(13)
        blackout(lab, client)
        client = connect(client.address)
    elif HOW == "rolling":
        time.sleep(8)
        for node in range(3):
            settle(lab)
            lab.fault("kill", node)
            time.sleep(1)
            lab.fault(os.environ.get("UNDO", "restart"), node)
        settle(lab)
    elif HOW == "refresh":
        client.refresh(V4)
    elif HOW == "policy":
        change(lab, "1:999", "1:1")
    elif HOW in ("flap", "cease"):
        feed = connect(feed.address, [V4, V6], restart=60 if HOW == "flap" else None)
        feed.load(KEYS[:100])
        time.sleep(1)
        feed.hang_up(True)
        time.sleep(12)
    time.sleep(2)
    expect("no R bit", client.has_r_bit, 0)
    expect("the client was served without the feed", lambda: not client.updates and len(client.refreshes) < 2, 0)
    say(*[it for it in (command(lab, "show", "cluster") + command(lab, "show", "peer", client.address)).splitlines() if "wait" in it])
    if HOW in ("disable", "lower", "remove"):
        if HOW == "disable":
            command(lab, "peer", "disable", feed.address)
        else:
            change(lab, *{"lower": ("= 180", "= 1"), "remove": ("198.19.0.0/24", "198.19.0.2/31")}[HOW])
        return expect("the wait goes on", lambda: client.ends_of_rib, 8)
    feed = connect(feed.address, [V4, V6], restart=None if HOW in ("stalled", "unheard") else 60)
    if HOW in ("stalled", "unheard"):
        # The feed never rests. It is the cluster that takes nothing.
        sender = background(lambda: [feed.load(KEYS[at : at + 100]) or time.sleep(0.1) for at in range(0, 12_000, 100)])
        time.sleep(1)
        lab.fault("pause" if HOW == "stalled" else "cut-peer-link", "all")
        time.sleep(float(os.environ.get("CUT_S", "5.2")))
        lab.fault(*(["resume", "all"] if HOW == "stalled" else ["heal"]))
        sender.join()
    if HOW == "slow":
        feed.end_of_rib(V6)
        feed.load(KEYS[:100])
        time.sleep(7)
    settle(lab)
    owner = number(lab.ask("show", "peer", feed.address)["owner"])
    feed.load(KEYS)
    feed.end_of_rib(V6)
    if HOW == "apply":
        background(change, lab, "1:999", "1:998")
    feed.end_of_rib(V4)
    if HOW in ("kill", "drain", "pause"):
        wait_for(feed.acknowledged, 10)
        lab.fault(HOW, owner)
    expect("no table after the blackout", lambda: client.ends_of_rib and len(client.table) == PREFIXES, 30)
    expect(f"{len(client.late)} routes came after End-of-RIB", lambda: HOW == "refresh" or not client.late, 0)
    time.sleep(1)
    expect("the R bit stays", lambda: not connect("198.19.0.3").has_r_bit(), 0)
    return expect("a session ended", lambda: not (feed.ended or client.ended), 0)


def long_lived(lab):
    """A feed with 3 s of Restart Time and 12 s more goes. A third of its prefixes have a backup, and a third NO_LLGR."""
    third = PREFIXES // 3
    backup, plain = connect("198.19.0.2"), connect("198.19.0.3")
    able, several = connect("198.19.0.4", long=50), connect("198.19.0.5", long=50, add_path=1)

    def come(**options):
        feed = connect("198.19.0.1", restart=3, long=12, add_path=2, **options)
        feed.load(KEYS[: 2 * third], path_id=1)
        feed.load(KEYS[third:], NO_LLGR, path_id=2, length=1)
        feed.end_of_rib(V4)
        return feed

    def hold(when, *due, seconds=15):
        def held():
            return [it.marked() for it in (plain, able, several)]

        due = [(a * third, b * third) for a, b in due]
        expect(lambda: f"{when}, (marked, all) are {held()}, and not {due}", lambda: held() == due, seconds)
        say(when)

    backup.load(KEYS[:third], length=2)
    feed = come()
    hold("at first", (0, 3), (0, 3), (0, 5))
    owner = number(lab.ask("show", "peer", feed.address)["owner"])
    feed.hang_up(True)
    began = time.monotonic()
    say("gone")
    if HOW in ("kill", "pause", "drain", "midway"):
        time.sleep(float(os.environ.get("AFTER", "3")))
        if HOW != "midway":
            lab.fault(HOW, owner)
    if HOW == "refuse":
        hold("when import policy has added NO_LLGR", (0, 1), (0, 1), (0, 1), seconds=8)
        return
    if HOW != "midway":
        hold("after the Restart Time", (0, 1), (1, 2), (2, 3), seconds=8)
    if HOW == "policy":
        change(lab, "1:999", "1:1")
        lab.fault("kill", owner)
        time.sleep(3)
        hold("after a change", (0, 1), (1, 2), (2, 3), seconds=0)
    if HOW == "off":
        listed = change(lab, "long_lived_stale_time = 100", "", ["diff"])
        change(lab, "long_lived_stale_time = 100", "")
        time.sleep(3)
        expect(f"a peer without the capability has {plain.marked()[0]} long-lived stale routes", lambda: not plain.marked()[0], 0)
        expect("it was sent some", lambda: not any(it and STALE in it[8] for _, it in plain.changes), 0)
        expect(f"other sessions ended than in {listed}", lambda: all(bool(it.ended) == (it.address in listed) for it in (able, several)), 0)
        expect("it lacks the backups", lambda: len(plain.table) == third, 0)
        return
    for _ in range(3 * (HOW == "again")):
        feed = connect("198.19.0.1", restart=3, long=12, add_path=2, restarted=True)
        time.sleep(0.7)
        hold("while it is back", (0, 1), (1, 2), (2, 3), seconds=0)
        feed.hang_up(True)
        time.sleep(0.7)
    if HOW == "mute":
        feed = connect("198.19.0.1", restart=3, long=12, add_path=2, restarted=True)
    if HOW in ("back", "midway"):
        feed = come(restarted=True)
        hold("after its return", (0, 3), (0, 3), (0, 5))
        time.sleep(max(0, began + 18 - time.monotonic()))
        hold("after the old deadline", (0, 3), (0, 3), (0, 5), seconds=0)
    elif HOW == "clear":
        command(lab, "peer", "clear", feed.address)
        hold("after `peer clear`", (0, 1), (0, 1), (0, 1), seconds=4)
    else:
        time.sleep(max(0, began + 14 - time.monotonic()))
        hold("just before the deadline", (0, 1), (1, 2), (2, 3), seconds=0)
        hold("after the deadline", (0, 1), (0, 1), (0, 1), seconds=6)
    for peer, kept in ((plain, 1), (able, 2 if HOW in ("back", "midway") else 1)):
        if gaps := {key for key, value in peer.changes if not value} & set(KEYS[: kept * third]):
            found.append(f"{peer.address} lost {len(gaps)} prefixes that always had a path")
    found.extend(f"{it.address}: {it.ended}" for it in (backup, plain, able, several) if it.ended)


def notified(lab):
    """With the N bit, a Cease and our hold timer keep a peer's routes, and a Hard Reset and a bad UPDATE do not."""
    client, peers = connect("198.19.0.9"), [connect(f"198.19.0.{n + 1}") for n in range(4)]
    for peer, key in zip(peers, KEYS):
        peer.load([key])
    expect("no table", lambda: len(client.table) == 4)
    peers[0].send(message(3, bytes([6, 4])))
    peers[1].speaks = False
    peers[2].send(message(3, bytes([6, 9, 6, 4])))
    peers[3].send(message(2, b"\xff" * 4))
    wait_for(lambda: all(it.ended for it in peers[2:]), 2)
    for node in range(3):
        lab.fault("kill", node)
        lab.fault("restart", node)
        settle(lab)
    expect("the silent peer stays", lambda: peers[1].ended, 30)
    time.sleep(1)
    expect(f"the client holds {list(client.table)}", lambda: set(client.table) == set(KEYS[:2]), 0)


def check(lab):
    assert settle(lab)
    {it.__name__: it for it in (constrained, deferral, long_lived, notified)}[ROW](lab)
    return found + lab.log("panic")[:3]


run_lab(check, CONFIG, seconds=120)
