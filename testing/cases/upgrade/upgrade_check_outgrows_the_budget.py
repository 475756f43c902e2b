#!/usr/bin/env python3
"""Bug 3340. `upgrade check` takes every node of the serving cluster far past its memory budget, all at the same moment.

Three nodes with `budget_mib = 512` serve 60,000 prefixes with two paths to 60 clients, each with an export policy of its own.
One more client has ADD-PATH. The backup paths arrived before the best ones, so the path ids are not those that a shadow would choose.
The operator runs step 5 of docs/upgrade.md. No route differs. The peak memory of the old nodes and of the command is measured.

CONTROL=1: that client has no ADD-PATH. CLASSES sets the number of policies.
Promises: P6 (a node never passes its budget), U3, and "the command itself needs about 100 bytes of memory for each route".
"""

import os
import struct
import subprocess
import time

import speakers
import wiring
from common import attribute, wait_for
from speakers import V4, say
from two_clusters import connect
from upgrade import CONTROL, memory_mib, pair_of

CLASSES, ROUTES, BUDGET_MIB = int(os.environ.get("CLASSES", "60")), 60_000, 512
CLIENTS = [f"198.19.{10 + n // 250}.{1 + n % 250}" for n in range(CLASSES)]
PEERS = "".join(
    f'[policy.p{n}]\ndefault = "accept"\nterm = [{{ then.add_community = ["65002:{n}"] }}]\n'
    f'[[peer]]\naddress = "{address}"\ngroup = "clients"\npassive = true\nexport = "p{n}"\n'
    for n, address in enumerate(CLIENTS)
)
PEERS += '[[peer]]\naddress = "198.19.9.1"\ngroup = "clients"\npassive = true\nadd_path = { send = 2 }\n'


def keys(first):
    return [(V4, b"\x18" + (0x100000 + n * 40503 % 0x800000).to_bytes(3, "big")) for n in range(first, first + 200)]


def table(feed, length):
    def tag(at):
        return attribute(0xC0, 8, struct.pack("!HH", 64000, at // 200))

    return b"".join(feed.announcement(keys(at), tag(at), length) for at in range(0, ROUTES, 200))


def count(peer, body):
    """The clients only count what they are sent."""
    peer.updates += 1
    if len(body) == 4:
        peer.ends_of_rib.append(V4)


def check(net):
    pair = pair_of(net, os.environ.get("LAYOUT", "same"), rest=PEERS, budget_mib=BUDGET_MIB, deferral_time=1)
    pair.start()
    best, backup = (connect(net, f"198.19.0.{n}", [V4], hold=90) for n in (1, 2))
    for feed, length in (backup, 3), (best, 2):
        feed.send(table(feed, length))
        feed.end_of_rib(V4)
        time.sleep(2)
    clients = [connect(net, it, [V4], hold=90) for it in CLIENTS]
    clients.append(connect(net, "198.19.9.1", [V4], hold=90, add_path=int(not CONTROL)))
    assert wait_for(lambda: time.sleep(0.2) or all(it.ends_of_rib for it in clients), 60)
    before = memory_mib(pair.old, "VmHWM")
    words = ["nsenter", f"--net=/run/netns/{pair.new.hosts[0]}", wiring.STRATUS, "upgrade", "check", "--node", "n0", "--timeout", "100s"]
    words += ["--from", pair.old.file, "--to", pair.new.file]
    command = subprocess.Popen(words, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    for line in command.stdout:
        say(line.strip()[:200])
    command_mib = os.wait4(command.pid, 0)[2].ru_maxrss >> 10
    after = memory_mib(pair.old, "VmHWM")
    say(f"peak MiB of the old nodes: {before}, then {after}; of the shadow: {memory_mib(pair.new, 'VmHWM')}; of the command: {command_mib}")
    print(*net.log("out of service|ERROR")[:6], sep="\n")
    found = [f"`upgrade check` took the serving nodes from {before} to {after} MiB, with a budget of {BUDGET_MIB}"] * (max(after) > BUDGET_MIB)
    found += [f"the command took {command_mib} MiB for {ROUTES} routes"] * (command_mib > 200)
    return found + wiring.ended([best, backup, *clients], 0)


speakers.Speaker._take = count
wiring.main(check, 220)
