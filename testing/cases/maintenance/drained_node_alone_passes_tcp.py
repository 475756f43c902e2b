#!/usr/bin/env python3
"""A drained node is the only one whose TCP reaches the peers. It is not brought back, and every session ends.

Three nodes with a network of their own. n1 and n2 are on a second switch, and n0, which is drained and runs, is on the router's.
The cable between the switches then drops TCP, as behind a wrong ACL, so probes pass. One source keeps changing its routes.

Promises: G30 and G33 (P8). This is bug 439 with a fault that probes miss.
Cause: `State::last_resorts` in departures.rs counts `Fault::Unheard` as no fault, and a drained node is given no trial.
CONTROL=1: n0 is not drained.
"""

import time

from wiring import CONTROL, FAR, Load, ended, main, second_switch, segment


def check(net):
    text = segment(net, 3, 'gateways = ["198.18.0.254", "2001:db8::fe"]')
    second_switch(net, "n1-eth1", "n2-eth1")
    net.boot(text, ["n0", "n1", "n2"])
    load = Load(["198.19.0.1"], FAR, prefixes=5, rate=20, hold=30)
    load.start()
    assert CONTROL or net.stratus("n0", "node", "drain", "n0")[0] == 0
    time.sleep(3)
    since = time.monotonic()
    net.sh(None, "nft add table bridge t; nft 'add chain bridge t c { type filter hook forward priority 0; }'")
    net.sh(None, ";".join(f"nft 'add rule bridge t c {way}ifname trunk meta l4proto tcp drop'" for way in "io"))
    time.sleep(15)
    print(net.ask("show", "cluster"))
    time.sleep(30)
    return ended(load.sources + load.listeners, since)


main(check)
