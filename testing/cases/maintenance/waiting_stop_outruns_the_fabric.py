#!/usr/bin/env python3
"""Bug 1385. All three nodes get SIGTERM at once, and each is started again as soon as it has exited.

The racks' routers hold announcements back for 30 s. The last node, whose stop is already waiting, leaves the moment that
the second has joined. The spine then has no route to the service address, and sessions end.

Promises: G29 (any order, any speed), and routed.md: drains and restarts allow for an interval of up to 30 s.
CONTROL=1: the last node gets its SIGTERM a second after the cluster is redundant again.
"""

import time

from rolling_restart_outruns_the_fabric import frr_fabric
from wiring import CONTROL, FAR, V4, ended, main, say, wait_for

NAMES = ["n0", "n1", "n2"]


def check(net):
    def racks():
        return net.sh("s", "ip route show 198.18.0.1").count("via")

    def restart(names):
        left = {it: net.nodes[it] for it in names}
        for it in left.values():
            it.terminate()
        while left:
            assert wait_for(lambda: any(it.poll() is not None for it in left.values()), 45)
            name = next(it for it in left if left[it].poll() is not None)
            say(f"{name} has exited with {left.pop(name).poll()}, and the spine has {racks()} routes")
            net.start(name)

    net.sh(None, "mount -t tmpfs none /var/tmp")
    net.boot(frr_fabric(net), NAMES)
    assert wait_for(lambda: time.sleep(0.2) or racks() == 3, 20), "not all racks announce"
    for n in "012":
        net.sh(f"r{n}", f"vtysh -N r{n} -d bgpd -c configure -c 'router bgp 6521{n}' -c 'neighbor 198.18.0.254 advertisement-interval 30'")
    peers = [net.peer(it, (V4,)) for it in FAR[:8]]
    time.sleep(33)
    since = time.monotonic()
    restart(NAMES[:2] if CONTROL else NAMES)
    if CONTROL:
        assert wait_for(lambda: time.sleep(0.1) or not net.stratus("n2", "wait", "--redundant")[0], 20)
        time.sleep(1)
        restart(NAMES[2:])
    wait_for(lambda: all(it.ended for it in peers), 14)
    return ended(peers, since)


main(check, 130)
