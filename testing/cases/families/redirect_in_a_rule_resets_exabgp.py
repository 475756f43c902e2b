#!/usr/bin/env python3
"""A flowspec rule that redirects to the target of a four-byte AS (RFC 8955 section 7.4) ends the session of a real ExaBGP 4.2,
although its group has `software = "exabgp-4.2"` (P6).

CONTROL=1 redirects to the target of a two-byte AS."""

import struct
import time

from common import attribute
from families import CONTROL, FLOW4, Router
from routers_lib import DAEMONS, EXABGP, Daemon, configuration
from speakers import run_lab

DAEMONS["exabgp"] = (EXABGP.replace("bgp-ls bgp-ls;", "ipv4 flow;"), DAEMONS["exabgp"][1])
RULE = bytes([6, 1, 32, 203, 0, 113, 7])
REDIRECT = struct.pack("!HHI", 0x8008, 65000, 1) if CONTROL else struct.pack("!HIH", 0x8208, 200_000, 1)


def check(lab):
    exabgp, client = Daemon(lab, "exabgp"), Router("198.19.0.1", [FLOW4])
    exabgp.start()
    client.send(client.reach(FLOW4, RULE, attribute(0xC0, 16, REDIRECT)))
    time.sleep(3)
    found = [f"the rule ended ExaBGP's session: {exabgp.harm()}"] if exabgp.is_harmed() else []
    exabgp.stop()
    assert not client.ended
    return found


run_lab(check, configuration("exabgp"), seconds=60)
