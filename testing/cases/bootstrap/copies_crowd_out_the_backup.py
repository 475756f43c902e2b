#!/usr/bin/env python3
"""After FRRouting/frr #2081 and #13842, on sending the best N paths as backups. In a hierarchy, each region's two reflectors pass on the same route of the same edge.
With `add_path.send = 2`, Stratus takes those two copies for its best two. So a client gets one next hop twice, and no backup. It should hold both
edges' next hops. RFC 7911 leaves the choice open, but draft-ietf-idr-add-paths-guidelines, as Nokia's manual gives it, takes the best N with different next hops.
CONTROL=1 gives each region one reflector."""

import ipaddress
import os
import socket
import struct
import time

from speakers import V4, Speaker, attribute, config, route, run_lab, update, wait_for

ip = lambda text: ipaddress.ip_address(text).packed
BASE = attribute(0x40, 1, b"\0") + attribute(0x40, 2, b"") + attribute(0x40, 5, struct.pack("!I", 100))
reach = lambda family, hop, routes: attribute(0x80, 14, struct.pack("!HBB", *family, len(hop)) + hop + b"\0" + routes)
KEY, EDGES = route(V4, "192.0.2.0/24"), ["198.19.8.1", "198.19.8.2"]


def check(lab):
    client = Speaker("198.19.0.9", add_path=1)
    for region, edge in enumerate(EDGES):
        for n in range(1 if os.environ.get("CONTROL") == "1" else 2):
            reflector = Speaker(f"198.19.0.{1 + 2 * region + n}")
            reflected = attribute(0x80, 9, ip(edge)) + attribute(0x80, 10, ip(f"198.19.7.{region + 1}"))
            reflector.send(update(BASE + attribute(0x40, 3, ip(edge)) + reflected, KEY[1]))
    assert wait_for(lambda: client.table, 5)
    time.sleep(2)
    paths = list(client.table[KEY].values())
    hops = sorted(socket.inet_ntoa(it[3]) for it in paths)
    return [f"the client holds the next hops {hops}" + ", with all attributes equal" * (paths[0] == paths[-1])] * (hops != EDGES)


run_lab(check, config(clients="add_path.send = 2"))
