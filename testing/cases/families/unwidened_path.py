#!/usr/bin/env python3
"""An eBGP peer with two-byte AS numbers and extended messages sends, among ordinary routes, some whose AS path is too long
to be written with four-byte numbers. Then each of 24 clients announces a route. No session may end, and every client must get
the routes of all others. SEGMENTS=60 is the control, as that path still fits."""

from common import *

SEGMENTS = int(os.environ.get("SEGMENTS", 65))


def check(lab):
    clients = [Peer(f"198.19.0.{n}") for n in range(1, 25)]
    sender = Peer("198.18.1.1", extended=True, four_bytes=False)
    rest = attribute(0x40, 1, b"\0") + attribute(0x40, 3, socket.inet_aton(sender.address))
    route = lambda path: update(rest + attribute(0x40, 2, path), nlri("17.0.0.0/24"))
    asn = struct.pack("!H", sender.asn)
    short, long = route(b"\2\1" + asn), route((b"\2\xff" + asn * 255) * SEGMENTS)
    sender.send(short + long + short + short + long + long + short + long)
    time.sleep(2)
    for n, client in enumerate(clients):
        client.announce(f"16.{n}.0.0/24")
    lacks = lambda: [it for it in clients if sum(it.has(f"16.{n}.0.0/24") for n in range(24)) < 23]
    wait_for(lambda: not lacks(), 5)
    time.sleep(2)
    return damage(lab, clients) + [f"{len(lacks())} clients lack a route"] * bool(lacks())


run(check, config())
