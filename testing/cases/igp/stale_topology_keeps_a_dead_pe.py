#!/usr/bin/env python3
"""BGP-LS routes that arrive with LLGR_STALE count as the present IGP, so a dead PE stays in use while `show igp` says current.

Two clusters with the manual's graceful restart peer with each other, and each has a producer of its own for the same IGP.
The second one's producer goes away, and that cluster passes its topology on as long-lived stale. Then a tracked PE dies, and
the first cluster's sound producer withdraws its links. The stale copies take their place. Clients keep the dead PE's route,
for up to the four hours of the stale time. `show igp` says `current`, so no alert fires.

Promises: K9 (a tracked next hop is usable only while it is reached), K11 (`show igp` says why costs stay) and B3.

CONTROL=1: no long-lived stale time. REFLECTED=1: the sound producer is behind a reflector too.
"""

import os
import time

import connectors
from reports import EDGES, Cluster, dial, group, network, until
from restarts import capabilities
from speakers import V4, route, say
from wiring import main

CONTROL = os.environ.get("CONTROL") == "1"
IGP = '[igp]\nrouters = ["10.255.0.1"]\ntrack = ["10.255.0.0/16"]\n'
RESTART = "graceful_restart = true\n" + "long_lived_stale_time = 14_400\n" * (not CONTROL)
KEY = route(V4, "20.0.0.0/24")


class Producer(connectors.Producer):
    """Sends a star of ten routers."""

    def __init__(self, net, address, cluster):
        families = [connectors.LINK_STATE]
        self.peer = dial(net, address, cluster, families, hold=30, more=capabilities(families, restart=2, long=14_400))
        self.protocol, self.instance = connectors.ISIS, 0
        self.router(1)
        for n in range(2, 11):
            self.router(n)
            self.link(1, n, n)
        self.end()

    def announcement(self, field, state):
        if os.environ.get("REFLECTED") != "1":
            return super().announcement(field, state)
        reflected = connectors.attribute(0x80, 9, self.peer.id) + connectors.attribute(0x80, 10, bytes([10, 9, 9, 9]))
        return connectors.update(super().announcement(field, state)[23:] + reflected)


def check(net):
    network(net)
    common = IGP + group("edges", "client", "ipv4 bgp-ls", EDGES, RESTART)
    ours, twin = (Cluster(net, n, common + group("twin", "non-client", "ipv4 bgp-ls", [f"198.18.0.{3 - n}"], RESTART)) for n in (1, 2))
    ours.settle()
    twin.settle()
    sound, lost = Producer(net, "198.19.1.1", ours), Producer(net, "198.19.1.4", twin)
    client = dial(net, "198.19.1.9", ours, (V4,), hold=30)
    for n in (2, 3):
        connectors.announce(dial(net, f"198.19.1.{n}", ours, (V4,), hold=30), [KEY], connectors.loopback(n))

    def exit_is(n):
        return connectors.next_hop(client, KEY) == connectors.loopback(n)

    assert until(lambda: "established" in ours.run("show", "peer", twin.address) and ours.ask("show", "igp").get("routers") == 10, 40)
    time.sleep(3)
    lost.peer.hang_up(True)
    time.sleep(6)
    assert exit_is(2)
    sound.withdraw(sound.half(1, 2), sound.half(2, 1), sound.prefix(2, "10.255.0.2/32"))
    has_moved = until(lambda: exit_is(3), 35)
    say(ours.run("show", "igp", "10.255.0.2"))
    assert not client.ended and not sound.peer.ended
    return [f"35 s after the PE left the IGP, the client still uses it, and `show igp` says {ours.ask('show', 'igp')['state']}"] * (not has_moved)


main(check, 150)
