#!/usr/bin/env python3
"""Bug 1881. Behind a qdisc, Linux 6.1.176 can drop every frame that asks for segmentation, and tell the sender nothing.

A qdisc that takes only small frames stands in for that kernel. `doctor` must name the fault, and must not with a sound qdisc.
"""

from wiring import *


def check(net):
    net.boot(segment(net, 3, 'gateways = ["198.18.0.254", "2001:db8::fe"]'), ["n0", "n1", "n2"])

    def is_blamed(qdisc):
        net.sh("n1", f"tc qdisc replace dev eth1 root {qdisc}")
        told = net.stratus("n0", "doctor", seconds=40)[1]
        print(told)
        return "segmentation" in told

    claims = {
        "a sound qdisc is blamed": not is_blamed("tbf rate 1gbit burst 100kb limit 1mb"),
        "the dropped frames go unnoticed": is_blamed("tbf rate 1gbit burst 500 limit 1mb"),
    }
    return [failure for failure, holds in claims.items() if not holds]


main(check)
