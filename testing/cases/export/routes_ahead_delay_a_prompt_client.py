#!/usr/bin/env python3
"""Bug 2840: while 60 slow clients have routes ahead of their backlogs, a new export policy delays a prompt client's changes.

The policy changes 16 of 600,000 routes. WAIT=5 is the control: no change has run ahead of a first table by then."""

import os
import random
import select
import struct
import time

from common import STRATUS, attribute, background, config, wait_for
from speakers import V4, Speaker, run_lab, say, settle

PREFIXES, PER_ORIGIN, SLOW, HOLD, MOST_DELAY_S = 600_000, 20, 60, 180, 0.5
KEYS = [(V4, b"\x18" + struct.pack("!I", (16 << 16) + n)[1:]) for n in range(PREFIXES)]
sent_at, delays = [], []


def render(tag):
    term = f'name = "tag"\nmatch = {{ prefix = ["16.0.0.0/20 le 32"] }}\nthen = {{ add_community = ["65000:{tag}"] }}\n'
    text = config('export = "out"', rest='[policy.out]\ndefault = "accept"\n[[policy.out.term]]\n' + term)
    return text.replace("hold_time = 9", f"hold_time = {HOLD}")


class Slow(Speaker):
    def _read(self):
        self.up.set()


class Prompt(Speaker):
    def _change(self, family, field, found):
        if field and found and 32 in found:
            delays.append(time.monotonic() - sent_at[struct.unpack("!III", found[32])[2]])


def announcement(source, first, count, more=b""):
    hop, origin = (struct.pack("!IB", asn, 0x40) for asn in (63000, 100 + first // PER_ORIGIN))
    return source.announcement(KEYS[first : first + count], more, 1).replace(hop, origin)


def read_slowly(clients):
    while not time.sleep(0.1):
        for n, client in enumerate(clients):
            if select.select([client.socket], [], [], 0)[0]:
                client.socket.recv(3000 + 30 * n)


def trickle(source, draw):
    while not time.sleep(0.1):
        for _ in range(8):
            stamp = attribute(0xC0, 32, struct.pack("!III", 1, 1, len(sent_at)))
            sent_at.append(time.monotonic())
            source.send(announcement(source, draw.randrange(PREFIXES), 1, stamp))


def check(lab):
    assert settle(lab)
    source = Speaker("198.18.1.1", [V4], hold=HOLD)
    source.send(b"".join(announcement(source, n, PER_ORIGIN) for n in range(0, PREFIXES, PER_ORIGIN)))
    prompt = Prompt("198.19.1.1", [V4], hold=HOLD)
    assert wait_for(lambda: time.sleep(0.2) or prompt.updates >= PREFIXES // PER_ORIGIN, 60)
    time.sleep(3)
    background(read_slowly, [Slow(f"198.19.2.{n + 1}", [V4], hold=HOLD, buffer=16384) for n in range(SLOW)])
    background(trickle, source, random.Random(1))
    time.sleep(int(os.environ.get("WAIT", "28")))
    with open(f"{lab.files}/stratus.toml") as old, open(f"{lab.files}/next.toml", "w") as new:
        new.write(old.read().replace(render(0), render(1)))
    delays.clear()
    assert not lab.on(0, STRATUS, "config", "apply", "--force", new.name).returncode
    time.sleep(4)
    seen = sorted(delays)
    say(f"{len(seen)} changes: median {seen[len(seen) // 2]:.3f} s, longest {seen[-1]:.3f} s")
    return [f"a prompt client's change took {seen[-1]:.1f} s"] * (seen[-1] > MOST_DELAY_S)


run_lab(check, render(0), 3, ["--threads", 1], seconds=150)
