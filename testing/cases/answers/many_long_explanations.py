#!/usr/bin/env python3
"""A peer announces 34 paths of 60 KB to one prefix, which is as much as `explain` shows, and import refuses them as loops. Sixteen readers
then keep asking one node to explain that prefix. No node may pass its memory budget. Some may be refused or break off, but not all.
"""

from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from common import *
import common

PREFIX = "203.0.113.0/24"


def check(lab):
    others = [Peer(f"198.19.0.{n}", keep=False, extended=True) for n in range(1, 4)]
    # This peer offers to send several paths, and not to receive them.
    plain = common.message
    common.message = lambda kind, body=b"": plain(kind, body[:-1] + b"\2" if kind == 1 else body)
    peer = Peer("198.18.1.1", keep=False, extended=True, add_path=True)
    communities = attribute(0xC0, 8, b"".join(struct.pack("!HH", 1, n) for n in range(15_000)))
    paths = [struct.pack("!I", n) + nlri(PREFIX) for n in range(1, 35)]
    peer.send(update(peer.attributes(communities, [peer.asn, OUR_AS]), b"".join(paths)))
    time.sleep(3)
    assert not peer.ended
    print("peak MiB before any command:", lab.memory_mib("VmHWM"))
    count = '"$0" explain "$1" | grep -c "refused on import\\|^Incomplete"'
    with ThreadPoolExecutor(16) as readers:
        answers = list(readers.map(lambda _: lab.on(0, "sh", "-c", count, STRATUS, PREFIX), range(64)))
    shown, peaks = Counter(it.stderr.strip() or it.stdout.strip() for it in answers), lab.memory_mib("VmHWM")
    print("paths shown:", shown, "peak MiB:", peaks)
    found = ["no answer was whole"] * (not shown["34"])
    return damage(lab, others) + found + [f"nodes reached {peaks} MiB of 256"] * (max(peaks) > 256)


run(check, config(outside="add_path.receive = true", rest="[memory]\nbudget_mib = 256\n"))
