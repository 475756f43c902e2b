#!/usr/bin/env python3
"""A VPLS label base changes before and after each node's death and a hand-over.

A client with `vpls_block_in_key` must have each old block withdrawn just after the new one, and any other client never.
REMEDY=software names GoBGP as that client's software instead.
"""

import os
import struct
from itertools import pairwise

from common import STRATUS, Lab, attribute, config, update, wait_for
from speakers import Speaker, run_lab, settle

VPLS = (25, 65)
KEY = bytes.fromhex("0011 0000fde800000006 0001 0001")
USUAL = attribute(0x40, 1, b"\0") + attribute(0x40, 2, b"") + attribute(0x40, 5, struct.pack("!I", 100))
SETTING = 'software = "gobgp-3.10"' if os.environ.get("REMEDY") == "software" else "vpls_block_in_key = true"
PEER = f'[[peer]]\naddress = "198.19.0.2"\ngroup = "clients"\n{SETTING}\n'


class Recorder(Speaker):
    """Lists each NLRI that it is sent, with whether that was an announcement."""

    def __init__(self, address: str) -> None:
        self.heard: list[tuple[bytes, bool]] = []
        super().__init__(address, [VPLS])

    def _change(self, family: tuple[int, int], field: bytes, found: object) -> None:
        if family == VPLS:
            self.heard.append((field, bool(found)))

    def gets(self, block: bytes) -> bool:
        return bool(wait_for(lambda: (block, True) in self.heard, 10))


def check(lab: Lab) -> list[str]:
    assert settle(lab)
    source, asks, other = (Recorder(f"198.19.0.{it}") for it in (1, 2, 3))
    blocks: list[bytes] = []

    def change() -> None:
        blocks.append(KEY + bytes([0, 8, 2, len(blocks), 1]))
        source.send(update(attribute(0x80, 14, struct.pack("!HBB", *VPLS, 4) + source.id + b"\0" + blocks[-1]) + USUAL))
        print(len(blocks), asks.gets(blocks[-1]), other.gets(blocks[-1]))

    change()
    for node in range(3):
        lab.fault("kill", node)
        change()
        lab.fault("restart", node)
        assert settle(lab)
        change()
    lab.fault("upgrade")
    change()
    replacements = [it for old, new in pairwise(blocks) for it in [(new, True), (old, False)]]
    claims = {
        "an old block was not withdrawn after the new": asks.heard == [(blocks[0], True), *replacements],
        "the other client was not sent just each block": other.heard == [(it, True) for it in blocks],
        "a session has ended": not any(it.ended for it in (source, asks, other)),
    }
    return [failure for failure, holds in claims.items() if not holds]


os.environ.setdefault("STRATUS_SECOND_BIN", str(STRATUS))
run_lab(check, config('families = ["vpls"]', rest=PEER), seconds=150)
