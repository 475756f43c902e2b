#!/usr/bin/env python3
"""A dead PE stays in use for its whole Restart Time, if it had sent one BGP-LS route that says nothing of the IGP.

Two healthy producers export the whole IGP. PE 2 has graceful restart (120 s), and exports only its own eBGP speaker, for egress peer
engineering (RFC 9086, protocol 7), which Stratus does not use for costs. PE 2 dies, and both producers withdraw the links to it.
`track` should move clients to PE 3 at once. But the costs freeze, as "the BGP-LS session has ended", so PE 2's stale route
stays best (P3, K4, K5). The IGP's feed is neither absent nor partial (K7).

CONTROL=1 leaves that one route out."""

import struct
import time

from common import config
from connectors import (
    CONTROL,
    LINK_STATE,
    USUAL,
    Producer,
    announce,
    attribute,
    connect,
    igp,
    loopback,
    next_hop,
    tlv,
    until,
    update,
)
from speakers import V4, route, run_lab, say

KEY = route(V4, "203.0.113.0/24")


def check(lab):
    producers, client = [Producer(f"198.19.8.{n}") for n in (1, 2)], connect("198.19.1.1")
    for it in producers:
        for n in range(1, 9):
            it.router(n)
        for n in range(2, 9):
            it.link(1, n, 10 * n)
        it.end()
    near, far = connect("198.19.0.2", [V4, LINK_STATE], restart=120), connect("198.19.0.3")
    announce(near, [KEY], loopback(2))
    announce(far, [KEY], loopback(3))
    if not CONTROL:
        speaker = tlv(1, b"\7" + bytes(8) + tlv(256, tlv(512, struct.pack("!I", 65000)) + tlv(516, near.id)))
        near.send(update(attribute(0x80, 14, struct.pack("!HBB", *LINK_STATE, 4) + near.id + b"\0" + speaker) + USUAL))
    for family in (V4, LINK_STATE):
        near.end_of_rib(family)
    time.sleep(3)
    assert until(lambda: igp(lab)["state"] == "current" and igp(lab)["routers"] == 8 and next_hop(client, KEY) == loopback(2), 20)
    near.hang_up(True)
    time.sleep(0.3)
    for it in producers:
        it.withdraw(it.half(1, 2))
    began = time.monotonic()
    if until(lambda: next_hop(client, KEY) == loopback(3), 45):
        say(f"the client moved after {time.monotonic() - began:.1f} s")
        return []
    return [f"45 s after the IGP lost it, the client is still sent the dead {next_hop(client, KEY)}: {igp(lab, loopback(2))}"]


REST = '[igp]\nrouters = ["10.255.0.1"]\ntrack = ["10.255.0.0/24"]\n'
run_lab(check, config('families = ["ipv4", "bgp-ls"]\ngraceful_restart = true', rest=REST), seconds=110)
