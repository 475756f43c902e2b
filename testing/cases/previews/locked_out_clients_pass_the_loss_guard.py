#!/usr/bin/env python3
"""`config apply` says "No route changes." of a file after which no client can connect again, and applies it.

The clients' `families` becomes `["vpnv4"]`, which they do not offer. Each is reset, has its OPEN refused, and loses its whole table.
A wrong `role`, `asn` or `min_hold_time` does the same. The preview knows that the OPEN would be refused, and so
leaves the peer out: it counts the routes that such a peer sends, but not those that it is sent.

Promises: C9, C10 ("refuses a change that would cost the table or any peer over 10% of its prefixes").
CONTROL=1: `["ipv6"]`, which costs the clients only half of their routes, and is refused."""

from disks import *

UPSTREAM = '[group.up]\nrole = "client"\n[[peer]]\naddress = "198.19.5.1"\ngroup = "up"\n'


def check(net):
    plant = Plant(net)
    plant.found([0, 1, 2], UPSTREAM)
    assert plant.connect("198.19.7.7")
    source, client = net.peer("198.19.5.1"), net.peer("198.19.0.1")
    for family, form in (V4, "16.0.{}.0/24"), (V6, "2a00:{}::/32"):
        source.send(source.announcement([route(family, form.format(n)) for n in range(1, 101)]))
    assert wait_for(lambda: len(client.table) == 200, 10)
    heading, family = "[group.clients]\n", "ipv6" if CONTROL else "vpnv4"
    file = plant.install(0, plant.installed(0).replace(heading, f'{heading}families = ["{family}"]\n'))
    status, told = plant.tell(0, "config", "apply", file)
    if status:
        assert "--allow-loss" in told
        return []
    assert wait_for(lambda: client.ended, 10) and not plant.connect("198.19.0.1")
    return [f"the client has lost all 200 routes and gets no session, and `apply` said: {told.splitlines()[-2]}"]


main(check)
