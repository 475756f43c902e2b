#!/usr/bin/env python3
"""Bug 3345. A healthy shadow under `link` steering calls its nodes `Suspected`, and the hand-over then skips its check of their ports.

The shadow is on separate machines. The switch drops what n0's port sends from the service address, as IP source guard does.
The operator waits 6 s or more after step 4 of docs/upgrade.md, and runs `upgrade run --force`, which must refuse.

CONTROL=1: the command runs at once, before any node is suspected. Promises: U5, and the answers of `show cluster`.
"""

import time

import wiring
from common import SERVICE, wait_for
from speakers import V4, say
from two_clusters import connect
from upgrade import CONTROL, pair_of

GUARD = f"""nft -f - <<END
table bridge guard {{ chain c {{ type filter hook prerouting priority 0; iifname "m0-eth1" ip saddr {SERVICE} drop; }}; }}
END"""


def check(net):
    pair = pair_of(net, "apart", deferral_time=1)
    net.sh(None, GUARD)
    pair.old.start()
    pair.old.settle()
    peers = [connect(net, f"198.19.0.{n}", [V4]) for n in range(1, 7)]
    time.sleep(2)
    pair.new.start()
    pair.new.settle()
    shadow, found = pair.new, []
    if not CONTROL and wait_for(lambda: time.sleep(0.1) or "Suspected: n0" in shadow.do("show", "cluster")[1], 25):
        say(shadow.do("show", "cluster")[1].split("NODE")[0])
        found.append("a shadow that has never had a peer says that peers were not heard through n0")
    since, refusal = time.monotonic(), pair.hand_over()
    say(refusal)
    assert not refusal or "source guard" in refusal[0], refusal
    time.sleep(10 * (not refusal))
    return found + ["the hand-over went to a port that drops the service address"] * (not refusal) + wiring.ended(peers, since)


wiring.main(check)
