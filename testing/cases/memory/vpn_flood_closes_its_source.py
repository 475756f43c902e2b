#!/usr/bin/env python3
"""vpn_flood_closes_its_source.py vpn|evpn: an honest PE has a table and keeps changing it, and a PE of another group floods until memory is short.

Only the flooding PE may be closed, no node may pass its budget, and most of what the flood was charged must be given back.
"""

import struct
import sys
import time

from common import attribute, background, config, update, wait_for
from speakers import VPN, Speaker, run_lab, say, settle

FAMILY = {"vpn": VPN, "evpn": (25, 70)}[sys.argv[1]]
BUDGET_MIB, PER_UPDATE, HONEST_UPDATES = 512, 100, 1500
GROUP = 'families = ["vpnv4", "evpn"]\n'
REST = f"""
[memory]
budget_mib = {BUDGET_MIB}

[group.others]
role = "client"
{GROUP}
[[peer]]
address = "198.19.0.66"
group = "others"
"""


def announcement(pe, vpn, label=16):
    rd, tag = struct.pack("!HHI", 0, 65000, vpn), (label << 4 | 1).to_bytes(3, "big")
    if FAMILY == VPN:
        hop, routes = bytes(8) + pe.id, [bytes([112]) + tag + rd + struct.pack("!BH", 10, n) for n in range(PER_UPDATE)]
    else:
        hop, routes = pe.id, [bytes([2, 33]) + rd + bytes(14) + struct.pack("!BHIB", 48, 2, n, 0) + tag for n in range(PER_UPDATE)]
    reach = attribute(0x80, 14, struct.pack("!HBB", *FAMILY, len(hop)) + hop + b"\0" + b"".join(routes))
    usual = attribute(0x40, 1, b"\0") + attribute(0x40, 2, b"") + attribute(0x40, 5, struct.pack("!I", 100))
    return update(reach + usual + attribute(0xC0, 16, struct.pack("!HHI", 2, 65000, vpn)))


class Pe(Speaker):
    """It keeps no table."""

    def __init__(self, address):
        super().__init__(address, [FAMILY], hold=30)

    def _take(self, body):
        self.updates += 1


def percent_used(lab):
    memories = [it["stats"]["memory"] for it in lab.ask("show", "cluster")["cluster"]["nodes"] if it.get("stats")]
    parts = "adj_ribs_in_bytes", "shards_bytes", "loc_rib_bytes"
    return max(100 * sum(it[part] for part in parts) // it["routes_budget_bytes"] for it in memories)


def relabel(pe):
    for turn in range(1 << 20):
        pe.send(announcement(pe, turn % HONEST_UPDATES, 17 + turn // HONEST_UPDATES))
        time.sleep(0.02)


def check(lab):
    assert settle(lab)
    client, honest, flooder = Pe("198.19.0.1"), Pe("198.19.0.2"), Pe("198.19.0.66")
    honest.send(b"".join(announcement(honest, it) for it in range(HONEST_UPDATES)))
    assert wait_for(lambda: client.updates >= HONEST_UPDATES, 60)
    time.sleep(3)
    before, sent = percent_used(lab), 0
    background(relabel, honest)
    while sent < 100_000 and not honest.ended and flooder.send(announcement(flooder, HONEST_UPDATES + sent)):
        sent += 1
    wait_for(lambda: flooder.ended, 20)
    is_given_back = wait_for(lambda: time.sleep(1) or percent_used(lab) <= 2 * before, 60)
    peaks = lab.memory_mib("VmHWM")
    say(f"{before}% before, {percent_used(lab)}% after {sent * PER_UPDATE} routes; peak MiB {peaks}; the flooder: {flooder.ended}")
    found = [f"{it.address}: {it.ended}" for it in (client, honest) if it.ended]
    found += ["the flooding PE was not closed"] * (not flooder.ended)
    found += ["the flood's memory is still charged"] * (not is_given_back)
    return found + [f"nodes held {peaks} MiB"] * (max(peaks) > BUDGET_MIB) + lab.log("panic")[:3]


run_lab(check, config(GROUP, rest=REST).replace("hold_time = 9", "hold_time = 30"), seconds=240)
