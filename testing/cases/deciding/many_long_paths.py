#!/usr/bin/env python3
"""Fifteen peers each announce 250 paths to one prefix, all with one attribute set of 60 KB, which is within
every limit. An operator then asks about that prefix, and for an MRT dump. No node may pass its memory budget,
or be taken out of service.
"""

from common import *
import common

PREFIX = "203.0.113.0/24"


def check(lab):
    others = [Peer(f"198.19.0.{n}", keep=False, extended=True) for n in range(1, 4)]
    # These peers offer to send several paths, and not to receive them.
    plain = common.message
    common.message = lambda kind, body=b"": plain(kind, body[:-1] + b"\2" if kind == 1 else body)
    peers = [Peer(f"198.18.1.{n}", keep=False, extended=True, add_path=True) for n in range(1, 16)]
    for peer in peers:
        paths = [struct.pack("!I", n) + nlri(PREFIX) for n in range(1, 251)]
        attributes = peer.attributes(attribute(0xC0, 8, b"".join(struct.pack("!HH", 1, n) for n in range(15_000))))
        peer.send(update(attributes, b"".join(paths)))
    time.sleep(3)
    assert not any(it.ended for it in peers)
    print("peak MiB before any command:", lab.memory_mib("VmHWM"))
    for words in ("explain", PREFIX), ("show", "route", "--from", peers[0].address), ("dump", "mrt", f"{lab.files}/dump"):
        done = lab.on(0, "sh", "-c", '"$0" "$@" | wc -c', STRATUS, *words)
        print(f"`{' '.join(words)}`: {done.stdout.strip()} bytes {done.stderr.strip()}", lab.memory_mib("VmHWM"))
    peaks = lab.memory_mib("VmHWM")
    return damage(lab, others) + [f"nodes reached {peaks} MiB of 256"] * (max(peaks) > 256)


run(check, config(outside="add_path.receive = true", rest="[memory]\nbudget_mib = 256\n"))
