#!/usr/bin/env python3
"""gobgp_keeps_routes_withdrawn_beside_an_unreadable_one.py [FORM]: a real GoBGP keeps a dead peer's routes for good, even with `software`.

A peer announces 200 plain routes, and in an UPDATE of its own one that GoBGP 3.10 cannot read. GoBGP holds the 200. The peer's
session ends. Stratus packs all withdrawals together, GoBGP ignores that whole UPDATE, and keeps the plain routes (P3, F9).
GoBGP then reconnects to a table with the same routes and equal attributes, and lacks the plain ones.

FORM is the unreadable route:
  default   a BGP-LS prefix NLRI for 0.0.0.0/0, as any IGP with a default route has
  segment   an EVPN Ethernet A-D route whose ESI is 01:01:...:01, as operators type them
  rule      a flowspec rule of over 240 bytes, beside discard rules with eight ports (the withdrawal's side of bug 3184)
  smet      an EVPN route of type 6, which Stratus keeps apart; this form passes

CONTROL=1 uses a readable route of the same type."""

import re
import struct
import subprocess
import sys
import time

from common import SERVICE, attribute, nlri, wait_for
from families import CONTROL, EVPN, FLOW4, LS, Router, igp_node, rd, targets, tlv, typed
from routers_lib import Daemon, configuration
from speakers import run_lab, say

FORM, COUNT = [*sys.argv[1:], "default"][0], 200
FAMILY = {"default": LS, "rule": FLOW4}.get(FORM, EVPN)


def prefix(text):
    return tlv(3, b"\2" + bytes(8) + tlv(256, igp_node(1)) + tlv(265, nlri(text)))


def rule(host, ports):
    body = bytes([1, 32, 203, 0, 113, host, 5]) + b"".join(struct.pack("!BH", 0x11 | 0x80 * (it == ports - 1), 1000 + 2 * it) for it in range(ports))
    return (bytes([len(body)]) if len(body) < 240 else struct.pack("!H", 0xF000 | len(body))) + body


def plain(n):
    if FAMILY == FLOW4:
        return rule(n, 8)
    if FAMILY == LS:
        return prefix(f"10.255.0.{n}/32")
    return typed(2, rd(1) + bytes(14) + b"\x30\2\0" + struct.pack("!I", n) + b"\0\0\0\7")


def odd():
    if FORM == "rule":
        return rule(250, 9 if CONTROL else 80)
    if FORM == "segment":
        return typed(1, rd(1) + bytes([not CONTROL]) + b"\1" * 9 + bytes(4) + b"\0\0\7")
    if FORM == "smet":
        return typed(6, rd(1) + bytes(4) + b"\0\x20\xe8\1\1\1\x20\xc0\0\2\1\2")
    return prefix("10.0.0.0/8" if CONTROL else "0.0.0.0/0")


def held():
    shown = subprocess.run(["gobgp", "neighbor"], capture_output=True, text=True, check=False).stdout
    time.sleep(0.1)
    return int(re.search(re.escape(SERVICE) + r".*\| +(\d+)", shown)[1])


def source():
    peer = Router("198.19.0.1", [FAMILY])
    more = {EVPN: targets(7), LS: attribute(0x80, 29, tlv(1155, bytes(4))), FLOW4: attribute(0xC0, 16, b"\x80\6" + bytes(6))}[FAMILY]
    for n in range(COUNT):
        peer.announce(FAMILY, plain(n), more)
    assert wait_for(peer.acknowledged, 10)
    time.sleep(1)
    peer.announce(FAMILY, odd(), more)
    time.sleep(1)
    return peer


def check(lab):
    gobgp, witness, found = Daemon(lab, "gobgp"), Router("198.19.1.1", [FAMILY]), []
    gobgp.start()
    peer = source()
    assert wait_for(lambda: held() >= COUNT and len(witness.rib) == COUNT + 1, 10), held()
    peer.hang_up()
    assert wait_for(lambda: not witness.rib, 10)
    if not wait_for(lambda: held() == 0, 31):
        found.append(f"31 s after their peer's session ended, GoBGP still has {held()} of its routes")
    assert not gobgp.is_harmed()
    say("GoBGP logged", set(re.findall(r'"Error":"([^"]*)"', gobgp.output())))
    peer = source()
    gobgp.start()
    if not wait_for(lambda: held() >= COUNT, 10):
        found.append(f"a GoBGP that connects has {held()} of the {COUNT} plain routes")
    gobgp.stop()
    return found


run_lab(check, configuration("gobgp"), seconds=120)
