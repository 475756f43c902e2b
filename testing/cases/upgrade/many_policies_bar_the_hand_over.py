#!/usr/bin/env python3
"""Bug 3341. With many export policies and a large table, `upgrade run` and `upgrade check` can never finish.

600 clients each have a two-term export policy, and hold 120,000 routes. Each cluster has one node, so that each has a core.
A node computes 100,000 digests, each over all policies, before it replies. The command waits 20 s for that, and then begins anew.
No option changes either number. The command is given 70 s here; with the default it fails in the same way for ten minutes.

CONTROL=1: 150 clients. Promises: U1 and U5 (the refusal is not a listed one, and names no remedy).
"""

import struct
import subprocess
import time

import speakers
import wiring
from common import attribute, wait_for
from speakers import V4, say
from two_clusters import connect
from upgrade import CONTROL, pair_of

ROUTES = 120_000
CLIENTS = [f"198.19.{10 + n // 250}.{1 + n % 250}" for n in range(150 if CONTROL else 600)]
PEERS = "".join(
    f'[policy.p{n}]\ndefault = "accept"\n'
    f'term = [{{ match.community = ["65001:{n}"], then.action = "reject" }}, {{ then.add_community = ["65002:{n}"] }}]\n'
    f'[[peer]]\naddress = "{address}"\ngroup = "clients"\npassive = true\nexport = "p{n}"\n'
    for n, address in enumerate(CLIENTS)
)


def announcement(feed, first):
    keys = [(V4, b"\x18" + (0x100000 + n * 40503 % 0x800000).to_bytes(3, "big")) for n in range(first, first + 200)]
    return feed.announcement(keys, attribute(0xC0, 8, struct.pack("!6H", 65000, 1, 65000, 2, 64000, first // 200)), 4)


def count(peer, body):
    """The clients only count what they are sent."""
    peer.updates += 1
    if len(body) == 4:
        peer.ends_of_rib.append(V4)


def check(net):
    pair = pair_of(net, "same", rest=PEERS, budget_mib=2048, deferral_time=1, sizes=(1, 1))
    pair.start()
    feed = connect(net, "198.19.0.1", [V4], hold=90)
    feed.send(b"".join(announcement(feed, at) for at in range(0, ROUTES, 200)))
    feed.end_of_rib(V4)
    time.sleep(2)
    clients = [connect(net, it, [V4], hold=90) for it in CLIENTS]
    assert wait_for(lambda: time.sleep(0.2) or all(it.ends_of_rib for it in clients), 100)
    say("all clients hold the table")
    words = ["nsenter", "--net=/run/netns/n0", wiring.STRATUS, "upgrade", "run", "--node", "n0", "--timeout", "70s"]
    words += ["--from", pair.old.file, "--to", pair.new.file]
    command, last = subprocess.Popen(words, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True), ""
    for last in command.stdout:
        say(last.strip()[:200])
    return [f"the hand-over never gets past the comparison: {last.strip()}"] * bool(command.wait())


speakers.Speaker._take = count
wiring.main(check, 250)
