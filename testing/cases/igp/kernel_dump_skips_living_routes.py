#!/usr/bin/env python3
"""With `igp.kernel_table`, living IPv6 next hops count as unreachable when the IGP loses other prefixes during a read.

If a route is added or replaced during a dump of an IPv6 table, Linux starts again from the root and skips as many entries as it has passed.
Deletions before that place make it skip routes that were there all the time, and no flag says so. `ip -batch` stands in for the daemon:
on all nodes, an area of 2,000 prefixes is lost while 40 others get a new next hop, and it returns soon afterwards.
3,000 other loopbacks never change, and each is the preferred exit of one prefix. The client must be sent nothing.
CONTROL=1 does the same in IPv4. ONLY_DELETE=1 leaves the new next hops out.
"""

import ipaddress
import os
import subprocess
import time

from connectors import announce
from connectors_lib import GATEWAYS, NODES, SMALL, connect, until
from speakers import V4, V6, route, say
from wiring import CONTROL, main, segment

FAMILY = V4 if CONTROL else V6
FIRST = ipaddress.ip_address("10.128.0.0" if CONTROL else "fd00:128::")
ROUTERS = ["10.1.0.98", "10.1.0.99"] if CONTROL else ["fe80::98", "fe80::99"]
AREA, LIVING = [FIRST + 1 + n for n in range(2000)], [FIRST + 10_000 + n for n in range(3000)]
REROUTED, BACKUP = [FIRST + 20_000 + n for n in range(40)], "10.0.0.1" if CONTROL else "fd00:1::1"
KEYS = [route(FAMILY, f"17.{n // 250}.{n % 250}.0/24" if CONTROL else f"2400:{n:x}::/32") for n in range(len(LIVING))]


def line(verb, address, router=0):
    return f"route {verb} {address} via {ROUTERS[router]} dev eth0 proto ospf table 100 metric 20\n"


def check(net):
    text = segment(net, 3, GATEWAYS) + SMALL + '[igp]\nkernel_table = 100\ntrack = ["10.128.0.0/9", "fd00:128::/32"]\n'

    def on_all(lines):
        file = net.write("batch", "".join(lines))
        runs = [subprocess.Popen(["nsenter", f"--net=/run/netns/{node}", "ip", "-batch", file]) for node in NODES]
        assert not any(it.wait() for it in runs)

    def change(verb, router):
        on_all(line(verb, it) + line("replace", REROUTED[n // 50], router) * (n % 50 == 0 and "ONLY_DELETE" not in os.environ) for n, it in enumerate(AREA))

    on_all(line("add", it) for it in AREA + LIVING + REROUTED)
    net.boot(text, NODES)
    sent = []
    near, far = (connect(net, address, [FAMILY]) for address in ("198.19.0.1", "198.19.0.2"))
    for key, hop in zip(KEYS, LIVING):
        announce(near, [key], str(hop), 200)
        announce(far, [key], BACKUP, 100)
    time.sleep(3)
    client = connect(net, "198.19.1.1", [FAMILY])
    assert until(lambda: len(client.table) == len(KEYS), 20)
    time.sleep(2)
    client.seen = lambda _, key, __, path: sent.append(path and str(ipaddress.ip_address(path[3])))
    rounds, bad = int(os.environ.get("ROUNDS", "110")), 0
    for turn in range(rounds):
        before = len(sent)
        change("del", 1)
        time.sleep(0.4)
        change("add", 0)
        time.sleep(0.1 + turn % 7 / 28)
        bad += len(sent) > before
    say(f"{bad} of {rounds} losses of the area moved other exits")
    return [f"the client was sent the backup {sent.count(BACKUP)} times for exits that never left any kernel"] * bool(sent)


main(check, seconds=170)
