#!/usr/bin/env python3
"""A hand-over is refused if a new node has another `interface` in its own file than in the running configuration.

One new machine calls its interface ens4, and its own copy of the file says so. That is the key which a node goes by. The node runs, and
`wait --redundant` returns, but the test for source guard opens the name in the running configuration: "it cannot try its `interface`".

Promises: U4, and C2 (a node reads its own `interface` from its file).
CONTROL=1: the interface keeps its name."""

import pathlib
import time

from speakers import V4, say
from two_clusters import Pair, connect
from wiring import CONTROL, ended, main


def check(net):
    pair = Pair(net, "apart")
    name, common = "eth1" if CONTROL else "ens4", pair.new.file
    net.sh("m2", f"ip link set eth1 down; ip link set eth1 name {name}; ip link set {name} up")
    pair.new.file = net.write("own.toml", pathlib.Path(common).read_text().replace('name = "n2"\n', f'name = "n2"\ninterface = "{name}"\n'))
    pair.new.start(2)
    pair.new.file = common
    pair.start()
    peers = [connect(net, f"198.19.0.{n}", [V4]) for n in range(1, 7)]
    status, text = pair.new.do("wait", "--redundant")
    assert not status, text
    say(pair.new.do("doctor")[1])
    refusal, since = pair.hand_over(), time.monotonic()
    time.sleep(0 if refusal else 11)
    return refusal + ended(peers, since)


main(check)
