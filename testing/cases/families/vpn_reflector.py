#!/usr/bin/env python3
"""Runs examples/vpn-reflector.toml, and tries RT-constrain as its operator and its peers see it.

It covers GoBGP's old mistakes, the hierarchy, graceful restart, the limit, the wait for End-of-RIB across a
takeover, and the answers of the commands. Any repeat or needless withdrawal fails it.
"""

import pathlib
import struct
import time

from common import STRATUS, attribute, run, wait_for
from speakers import VPN, Speaker, number, route, settle

RTC = (1, 132)
DEFAULT = (RTC, b"\0")
# The route targets of each route.
TARGETS = {1: [1], 2: [2], 3: [1, 2], 4: [256], 5: [999], 6: []}
KEYS = {n: route(VPN, f"10.0.{n}.0/24") for n in TARGETS}
NEW_POLICY = """
[policy.new]
default = "accept"
term = [
    { match.prefix = ["10.0.2.0/24"], then.action = "reject" },
    { match.prefix = ["10.0.1.0/24"], then.add_community = ["rt:65000:257"] },
]
"""


def target(n):
    return struct.pack("!HHI", 2, 65000, n)


def membership(n, asn=65000, bits=96):
    return (RTC, (bytes([bits]) + struct.pack("!I", asn) + target(n))[: 1 + bits // 8])


def check(lab):
    found = []

    def seen(peer, key, _, value):
        if peer.table.get(key, {}).get(0) == value:
            found.append(f"{peer.address} got what it had of {key}")

    def connect(address, families=(VPN, RTC), **options):
        return Speaker(address, families, seen=seen, **options)

    def expect(what, condition, seconds=10):
        if not wait_for(condition, seconds):
            found.append(what)

    def holds(peer, numbers, when):
        def is_right():
            return {it for it in list(peer.table) if it[0] == VPN} == {KEYS[n] for n in numbers}

        expect(f"{when}, {peer.address} does not come to hold {numbers}", is_right)
        time.sleep(0.2)
        expect(f"{when}, {peer.address} does not keep {numbers}", is_right, 0)

    source, pe, core = connect("198.19.0.1", [VPN]), connect("198.19.0.2", restart=30), connect("198.19.255.1")
    for n, targets in TARGETS.items():
        communities = attribute(0xC0, 16, b"".join(map(target, targets))) if targets else b""
        source.send(source.announcement([KEYS[n]], communities))
    expect("a PE is not asked for its routes", lambda: DEFAULT in pe.table and pe.ends_of_rib == [RTC])
    holds(pe, [], "without memberships")
    for when, change, keys, numbers in [
        ("with a target", pe.announcement, [membership(1)], [1, 3]),
        ("with it twice, and under two origins", pe.announcement, [membership(1), membership(1, 7)], [1, 3]),
        ("with a second", pe.announcement, [membership(2)], [1, 2, 3]),
        ("when one origin goes", pe.withdrawal, [membership(1)], [1, 2, 3]),
        ("when the other goes", pe.withdrawal, [membership(1, 7)], [2, 3]),
        ("with the default target", pe.announcement, [DEFAULT], list(TARGETS)),
        ("without it", pe.withdrawal, [DEFAULT], [2, 3]),
        ("with a prefix", pe.announcement, [membership(256, bits=88)], [2, 3, 4]),
    ]:
        pe.send(change(keys))
        holds(pe, numbers, when)
    expect("End-of-RIB came ahead of the PE's", lambda: pe.ends_of_rib == [RTC], 0)
    pe.end_of_rib(RTC)
    expect("End-of-RIB does not follow the PE's", lambda: VPN in pe.ends_of_rib, 3)

    # An upper reflector may return our own membership, which is a loop. It counts, and hides no client's.
    looped = attribute(0x80, 10, bytes([198, 18, 0, 1]))
    core.send(core.announcement([membership(1)], looped) + core.announcement([membership(2), membership(999)]))
    holds(core, [1, 2, 3], "under its export policy")
    asked = {membership(2), membership(256, bits=88)}
    expect("the core is not asked for the PE's targets", lambda: {it for it in list(core.table) if it[0] == RTC} == asked)

    def says(words, *command):
        answer = lab.on(1, STRATUS, *command)
        if not all(it in " ".join(answer.stdout.split()) for it in words):
            found.append(f"`{' '.join(command)}` lacks {words}: {answer.stdout}{answer.stderr}")
        return answer.stdout

    says(["none of its route targets"], "why", "65000:1:10.0.1.0/24", pe.address)
    says(["2 memberships", "vpnv4 0 0 3", "rt-constrain 2 2 1"], "show", "peer", pe.address)
    listed = says(["10.0.2.0", "10.0.4.0", "rt-constrain:default"], "show", "route", "--to", pe.address)
    expect("a filtered route is listed as sent", lambda: "10.0.1.0" not in listed, 0)
    says(["10.0.1.0", "none of its route targets"], "show", "route", "--to", pe.address, "--refused")
    says(["rt-constrain:as=65000,target=rt:65000:256/88"], "show", "route", "--from", pe.address, "--all")

    # The table loses route 2, and route 1 gets a target that the PE has asked for. The PE also holds our default membership.
    changed = pathlib.Path(lab.files, "changed.toml")
    text = pathlib.Path(lab.files, "stratus.toml").read_text()
    changed.write_text(text.replace("[group.edges]", "[group.edges]\nimport = 'new'") + NEW_POLICY)
    effects = lab.ask("config", "diff", str(changed))["effects"]["peers"]
    counts = {it["address"]: [it[kind] for kind in ("before", "lost", "changed", "gained")] for it in effects}
    expect(f"`config diff` counts {counts}", lambda: counts == {pe.address: [4, 1, 0, 1], core.address: [5, 1, 1, 0]}, 0)

    pe.hang_up(True)
    pe = connect(pe.address, restart=30, restarted=True)
    holds(pe, [2, 3, 4], "by its stale memberships")
    pe.send(pe.announcement([membership(2)]))
    pe.end_of_rib(RTC)
    holds(pe, [2, 3], "after its restart")

    greedy = connect("198.19.0.3")
    for first in range(0, 5200, 200):
        greedy.send(greedy.announcement([membership(10_000 + first + n) for n in range(200)]))
    expect("the limit ends no session", lambda: greedy.ended == "NOTIFICATION 6/1")

    silent, began = connect("198.19.0.4"), time.monotonic()
    silent.send(silent.announcement([membership(1)]))
    settle(lab)
    time.sleep(max(0, began + 5 - time.monotonic()))
    lab.fault("kill", number(lab.ask("show", "peer", silent.address)["owner"]))
    silent.send(silent.announcement([membership(256)]))
    holds(silent, [1, 3, 4], "after a takeover")
    expect("the wait for End-of-RIB has no end", lambda: VPN in silent.ends_of_rib, 15)
    waited = time.monotonic() - began
    expect(f"End-of-RIB waited {waited:.1f} s, and not 10", lambda: 9 < waited < 14, 0)
    return found + [f"{it.address}: {it.ended}" for it in (source, pe, core, silent) if it.ended]


run(check, (pathlib.Path(__file__).parents[3] / "examples/vpn-reflector.toml").read_text())
