#!/usr/bin/env python3
"""Bug 1887. A node's peer interface loses its carrier just after it has returned. The node must notice within half a second, each of four times.

A bridge stands in for a NIC: unlike a veth's, its IFF_RUNNING follows no sooner than a second after the machine's last link event.
CONTROL=1 uses the veth itself."""

from wiring import *


def check(net):
    text = segment(net, 1, 'gateways = ["198.18.0.254", "2001:db8::fe"]')
    if not CONTROL:
        net.sh("n0", "ip link add nic type bridge; ip link set eth1 master nic; ip link set nic up")
        text = text.replace('interface = "eth1"', 'interface = "nic"')
    time.sleep(1.5)
    net.boot(text, ["n0"])
    delays = []
    for _ in range(4):
        for state, line in (("down", "interface is down"), ("up", "interface is up again")):
            before = len(net.log(line))
            net.sh(None, f"ip link set n0-eth1 {state}")
            began = time.monotonic()
            assert wait_for(lambda line=line, before=before: len(net.log(line)) > before, 5), line
            delays += [round(time.monotonic() - began, 2)] * (state == "down")
    say("seconds until it noticed:", delays)
    return [f"a lost carrier was noticed after {max(delays)} s"] * (max(delays) > 0.5)


main(check)
