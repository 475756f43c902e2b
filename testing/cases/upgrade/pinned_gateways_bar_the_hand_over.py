#!/usr/bin/env python3
"""A cluster that pins its nodes' gateways cannot be handed over to machines with other gateways.

The new nodes name theirs in `[[node]]`, as the manual says. The shadow joins those entries to the old `[steering]`, whose pins
then name no gateway, and refuses the result. A restore and a removal drop such pins.

Promises: U4, U5, and upgrade.md: "if the new nodes need another `interface` or `gateways`, set those in `[[node]]`".
CONTROL=1: nothing is pinned."""

import subprocess

from common import STRATUS
from speakers import V4, say
from two_clusters import Side, connect
from wiring import CONTROL, main, segment


def check(net):
    head, *entries = segment(net, 6, "PIN").split("[[node]]")
    net.sh("r", "ip link set eth0 address 02:00:00:00:00:01; ip address add 198.18.0.253/24 dev eth0")

    def side(name, first, gateway, *words):
        text = head.replace("PIN", f'gateway_macs."{gateway}" = "02:00:00:00:00:01"' * (not CONTROL))
        for n in range(3):
            text += "[[node]]" + entries[first + n].replace(f'"n{first + n}"', f'"n{n}"') + f'gateways = ["{gateway}", "2001:db8::fe"]\n'
        it = Side(net, name, [f"n{first + n}" for n in range(3)], 7180, text)
        subprocess.run([STRATUS, "init", "--config", it.file], check=True, stdout=subprocess.DEVNULL)
        it.create(*words), it.start(), it.settle()
        return it

    old, new = side("a", 0, "198.18.0.254"), side("b", 3, "198.18.0.253", "--shadow")
    peer = connect(net, "198.19.0.1", (V4,))
    status, told = net.stratus("n3", "upgrade", "run", "--force", "--node", "n0", "--timeout", "10s", "--from", old.file, "--to", new.file)
    say(told)
    return [f"the hand-over is refused: {' '.join(told.split())}"] * bool(status) + ["the session ended"] * bool(peer.ended)


main(check)
