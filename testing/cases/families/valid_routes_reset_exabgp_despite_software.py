#!/usr/bin/env python3
"""Valid routes end the session of a real ExaBGP 4.2, although its group has `software = "exabgp-4.2"` (P6, F8).

An eBGP peer sends the first two in plain IPv4 unicast, and a client the others. Each is announced and withdrawn alone.
CONTROL=1 sends a harmless route of the same family in place of each."""

import struct
import time

from common import attribute, nlri, update
from families import (
    CONTROL,
    EVPN,
    LS,
    VPLS,
    Router,
    igp_node,
    packed,
    rd,
    stack,
    targets,
    tlv,
    typed,
)
from routers_lib import Daemon, configuration
from speakers import V4, run_lab

FOUR, PREFIX = packed("192.0.2.9"), nlri("203.0.113.0/24")
SUB = 2 if CONTROL else 0
BLOCK = rd(1) + (struct.pack("!HHH", 1, 1, 8) + stack(800) if CONTROL else FOUR)
SPEAKER = b"\7" + bytes(8) + tlv(256, tlv(512, struct.pack("!I", 65000)) + tlv(516, FOUR))
SMET = typed(6, rd(1) + bytes(4) + b"\0\x20\xe8\1\1\1\x20" + FOUR + b"\2")
FORMS = [
    ("a data collection community of a four-byte AS (0208, RFC 5668)", V4, PREFIX, attribute(0xC0, 16, struct.pack("!BBIH", 2, SUB or 8, 200_000, 1))),
    ("an IPv6 VRF Route Import community (attribute 25, 000b, RFC 6515)", V4, PREFIX, attribute(0xC0, 25, bytes([0, SUB or 11]) + packed("2001:db8::7") + b"\0\1")),
    ("an EVPN route of type 6", EVPN, typed(3, rd(1) + bytes(4) + b"\x20" + FOUR) if CONTROL else SMET, targets(7)),
    ("VPLS auto-discovery (RFC 6074)", VPLS, struct.pack("!H", len(BLOCK)) + BLOCK, targets(7)),
    ("a BGP-LS node of the protocol BGP (RFC 9086)", LS, tlv(1, b"\2" + bytes(8) + tlv(256, igp_node(1)) if CONTROL else SPEAKER), b""),
]


def check(lab):
    exabgp, found = Daemon(lab, "exabgp"), []
    outside, inside = Router("198.18.1.1", [V4]), Router("198.19.0.1", [EVPN, VPLS, LS])
    exabgp.start()
    for name, family, field, more in FORMS:
        if family == V4:
            path = attribute(0x40, 1, b"\0") + attribute(0x40, 2, struct.pack("!BBI", 2, 1, outside.asn))
            peer, steps = outside, [update(path + attribute(0x40, 3, FOUR) + more, field), update(withdrawn=field)]
        else:
            peer, steps = inside, [inside.reach(family, field, more), inside.unreach(family, field)]
        harms = []
        for word, step in zip(("announcement", "withdrawal"), steps):
            peer.send(step)
            time.sleep(1.5)
            if exabgp.is_harmed():
                harms.append(f"the {word} of {name} ended ExaBGP's session: {exabgp.harm()}")
        found += harms[:1]
        if harms:
            exabgp.start()
    exabgp.stop()
    assert not outside.ended and not inside.ended
    return found


run_lab(check, configuration("exabgp"), seconds=120)
