#!/usr/bin/env python3
"""Bug 3342. `upgrade run --allow-differences` succeeds, and two seconds later the new cluster closes clients that read steadily.

24 clients have three export policies between them, and read 200 KB/s. The shadow's cache has other ROAs than the old cluster's had,
so 40,000 more routes are accepted. Route memory is under a tenth full, with `budget_mib = 256`. The operator allows the differences.

CONTROL=1: both clusters have the same ROAs, and after the hand-over a change of policy sends the clients the same 40,000 routes.
MAX_PAUSE is the command's `--max-pause`, which is 8s here so that a busy machine does not call the pause off.
Promises: U1, and U5 ("The new cluster would end a session, for example for lack of memory" is refused).
"""

import os
import pathlib
import socket
import struct
import time

import speakers
import wiring
from common import attribute, background, wait_for
from speakers import V4, say
from two_clusters import connect
from upgrade import CONTROL, memory_mib, pair_of

ROUTES, POLICIES, COMMUNITIES = 40_000, int(os.environ.get("POLICIES", "3")), 30
CLIENTS = [f"198.19.10.{1 + n}" for n in range(24)]
REST = """[rpki]
caches = ["10.1.0.10:3323"]
[policy.roa]
default = "accept"
term = [{ match.rpki = ["invalid"], then.action = "reject" }]
"""
REST += "".join(f'[policy.p{n}]\ndefault = "accept"\nterm = [{{ then.add_community = ["65002:{n}"] }}]\n' for n in range(POLICIES))
REST += "".join(f'[[peer]]\naddress = "{it}"\ngroup = "clients"\npassive = true\nexport = "p{n % POLICIES}"\n' for n, it in enumerate(CLIENTS))


def cache(blocks):
    """On n0. Whoever connects gets one ROA, which makes the last of `blocks`, a /8, invalid."""

    def serve(client, block):
        while query := client.recv(12):
            version, is_reset = query[0], query[1] == 2
            roa = struct.pack("!BBHIBBBx4BI", version, 4, 0, 20, 1, 8, 24, block, 0, 0, 0, 1)
            end = struct.pack("!BBHI4I", version, 7, 1, 24, 1, 600, 30, 7200)
            client.sendall(struct.pack("!BBHI", version, 3, 1, 8) + roa * is_reset + end)

    with open("/run/netns/n0") as there:
        wiring.LIBC.setns(there.fileno(), 0)
    server = socket.create_server(("10.1.0.10", 3323))
    while True:
        background(serve, server.accept()[0], blocks[-1])


def announcement(feed, first):
    keys = [(V4, b"\x18" + (0x100000 + n * 40503 % 0x10000).to_bytes(3, "big")) for n in range(first, first + 5)]
    tags = [65000 << 16 | n for n in range(COMMUNITIES)] + [64000 << 16 | first // 5]
    return feed.announcement(keys, attribute(0xC0, 8, struct.pack(f"!{len(tags)}I", *tags)), 4)


def count(peer, body):
    """The clients only count what they are sent."""
    peer.updates += 1
    if len(body) == 4:
        peer.ends_of_rib.append(V4)


def check(net):
    pair = pair_of(net, os.environ.get("LAYOUT", "same"), clients='import = "roa"', rest=REST, budget_mib=256, deferral_time=1)
    blocks = [16]
    background(cache, blocks)
    time.sleep(0.2)
    pair.old.start()
    pair.old.settle()
    feed = connect(net, "198.19.0.1", [V4], hold=30)
    feed.send(b"".join(announcement(feed, at) for at in range(0, ROUTES, 5)))
    feed.end_of_rib(V4)
    clients = [connect(net, it, [V4], hold=30, buffer=65536) for it in CLIENTS]
    assert wait_for(lambda: time.sleep(0.2) or all(it.ends_of_rib for it in clients), 60)
    for it in clients:
        it.rate = 200_000
    blocks.append(16 if CONTROL else 17)
    pair.new.start()
    pair.new.settle()
    assert not pair.hand_over(words=["--allow-differences", "50000", "--max-pause", os.environ.get("MAX_PAUSE", "8s")])
    since = time.monotonic()
    if CONTROL:
        file = pathlib.Path(pair.old.file)
        file.write_text(file.read_text().replace('then.action = "reject"', 'then.action = "accept"'))
        pair.old.do("config", "diff", pair.old.file)
        status, text = pair.old.do("config", "apply", "--allow-loss", pair.old.file)
        assert status == 0, text
    wait_for(lambda: time.sleep(0.2) or all(it.ended for it in clients), 15)
    assert all(it.updates > 100 for it in clients), "the clients were sent nothing"
    say("peak MiB of the new nodes:", memory_mib(pair.old, "VmHWM"))
    print(*net.log("held down")[:2], sep="\n")
    return wiring.ended([feed, *clients], since)


speakers.Speaker._take = count
wiring.main(check, 150)
