#!/usr/bin/env python3
"""crawlers_stop_no_flood.py unicast|vpn window|link|none: nodes have the least budget, and one of them dies for a while.

A source sends its table again and again, each time with new attributes. VPN tables are withdrawn in between, so they keep growing, and
clients ask for them by RT-constrain. Many clients crawl, held back by their own windows or by a narrow link. `none` is the control.
No table may take over 30 s to reach a prompt client (P6), no session may end, no node may pass its budget, and crawlers must end up right."""

import os
import struct
import sys
import time

from common import attribute, background, config, update, wait_for
from speakers import V4, VPN, Speaker, route, run_lab, say

ENV, now, RTC = os.environ.get, time.monotonic, (1, 132)
FAMILY, BRAKE = {"unicast": V4, "vpn": VPN}[sys.argv[1]], sys.argv[2]
SETS, SIZE, PADDING = (1500, 100, 100) if FAMILY == VPN else (int(ENV("SETS", "6000")), 1, 2500)
CRAWLERS, RATE, SECONDS = int(ENV("CRAWLERS", "24")), int(ENV("RATE", "800000")), int(ENV("SECONDS", "50"))
BUDGET_MIB, TARGETS = int(ENV("BUDGET_MIB", "256")), [struct.pack("!HHI", 2, 65000, it) for it in range(8)]
KEYS = [[route(FAMILY, f"{16 + n % 100}.{n // 100}.{it}.0/24", n) for it in range(SIZE)] for n in range(SETS)]


class Client(Speaker):
    """It reads only the versions of its routes, and one that `keeps` no table only how much of the newest has come."""

    def __init__(self, address, targets, keeps=False, **options):
        self.keeps, self.targets, self.newest, self.count = keeps, targets, 0, 0
        super().__init__(address, [FAMILY] + [RTC] * (FAMILY == VPN), hold=60, **options)
        if FAMILY == VPN:
            field = b"".join(struct.pack("!BI", 96, 65000) + TARGETS[it] for it in targets)
            usual = attribute(0x40, 1, b"\0") + attribute(0x40, 2, b"") + attribute(0x40, 5, bytes(4))
            self.send(update(attribute(0x80, 14, struct.pack("!HBB4sx", *RTC, 4, self.id) + field) + usual))
            self.end_of_rib(RTC)

    def _change(self, family, field, found):
        if family == FAMILY and field:
            if found:
                version = int.from_bytes(found[4], "big")
                self.count, self.newest = self.count * (version == self.newest) + len(field) // (15 if FAMILY == VPN else 4), version
            if self.keeps:
                super()._change(family, field, found and {4: version})

    def is_right(self, version):
        due = {key for n, keys in enumerate(KEYS) if FAMILY == V4 or n % len(TARGETS) in self.targets for key in keys}
        return set(self.table) == due and all(it.get(0, {}).get(4) == version for it in list(self.table.values()))


def check(lab):
    def announcement(n):
        more = attribute(0x80, 4, struct.pack("!I", version)) + attribute(0xC0, 16, TARGETS[n % len(TARGETS)])
        return source.announcement(KEYS[n], more + attribute(0xC0, 200, struct.pack("!I", n) + bytes(PADDING)))

    def come_and_fail():
        for n in range(CRAWLERS * (BRAKE != "none")):
            targets = {it for it in range(len(TARGETS)) if it != n % len(TARGETS)}
            crawlers.append(Client(f"198.19.1.{n + 1}", targets, keeps=n == 0, buffer=(256 << 10) * (BRAKE == "window")))
            crawlers[-1].rate = RATE * (BRAKE == "window")
            time.sleep(SECONDS / 3 / CRAWLERS)
        for step in ["kill", "restart"]:
            time.sleep(SECONDS / 5)
            lab.fault(step, 1)

    source, prompt = Speaker("198.19.0.1", [FAMILY], hold=60), Client("198.19.0.2", range(len(TARGETS)))
    if BRAKE == "link":
        lab.fault("throttle", max(1, CRAWLERS * RATE * 8 // lab.nodes // 10**6), "all", "port=peers", "peer=198.19.1.0/24")
    crawlers, took, version, began = [], [], 0, now()
    faults = background(come_and_fail)
    while now() < began + SECONDS and not source.ended:
        version, start = version + 1, now()
        if FAMILY == VPN:
            source.send(b"".join(map(source.withdrawal, KEYS)))
        source.send(b"".join(map(announcement, range(SETS))))
        wait_for(lambda due=(version, SETS * SIZE): (prompt.newest, prompt.count) >= due or source.ended, 40)
        took.append(round(now() - start, 1))
    faults.join()
    say("seconds for each table:", *took)
    lab.fault("heal")
    for it in crawlers:
        it.rate = 0
    are_right = wait_for(lambda: time.sleep(0.5) or all(it.is_right(version) for it in crawlers[:1]), 30)
    say("peak MiB:", peaks := lab.memory_mib("VmHWM"))
    print(*lab.log("large changes wait|forgotten|resources|out of service")[:8], sep="\n")
    complaints = [f"{it.address} was closed: {it.ended}" for it in [source, prompt, *crawlers] if it.ended]
    complaints += [f"a table took {max(took)} s"] * (max(took) > 30) + ["a crawler's table is wrong"] * (not are_right)
    return complaints + [f"a node took {max(peaks)} MiB"] * (max(peaks) > BUDGET_MIB)


TEXT = config('families = ["ipv4", "vpnv4", "rt-constrain"]', rest=f"[memory]\nbudget_mib = {BUDGET_MIB}\n")
run_lab(check, TEXT.replace("hold_time = 9", "hold_time = 60"), seconds=SECONDS + 150)
