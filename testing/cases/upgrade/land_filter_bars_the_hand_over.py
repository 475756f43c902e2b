#!/usr/bin/env python3
"""A hand-over is refused for "IP source guard" on a switch that has none, but drops packets whose source is their destination.

Many switches have that filter, against the "land" attack. It touches no session. But the shadow's probes go from the service address
to the service address, so they are dropped, and no flag overrides the refusal.

Promises: U4, U7.
CONTROL=1: no filter."""

import time

from speakers import V4, say
from two_clusters import Pair, connect
from wiring import CONTROL, ended, main

RULES = """table bridge land { chain f { type filter hook forward priority 0;
    ip saddr 198.18.0.1 ip daddr 198.18.0.1 drop
}; }
"""


def check(net):
    pair = Pair(net, "same")
    if not CONTROL:
        net.sh(None, f"nft -f {net.write('land.nft', RULES)}")
    pair.start()
    peers = [connect(net, f"198.19.0.{n}", [V4]) for n in range(1, 7)]
    say(*pair.old.do("doctor"))
    refusal, since = pair.hand_over(), time.monotonic()
    time.sleep(0 if refusal else 11)
    return refusal + ended(peers, since)


main(check)
