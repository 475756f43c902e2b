#!/usr/bin/env python3
"""GoBGP's IPv6 flowspec rule with an offset that is no multiple of eight is reflected as a rule for another destination.

One GoBGP 3.10 announces "discard 2001:db8:0:1f::/64, offset 4", and another is sent "discard 2001:db8:0:10::/64, offset 4". GoBGP writes
the whole prefix, and not just the bits after the offset as RFC 8956 has it, so what Stratus clears as padding is part of the address.
Release 0.2.0 reflects the rule as it came.

Promises: F3, B3.

CONTROL=1 has the offset 0.
"""

from reports import *

PREFIX = "2001:db8:0:1f::/64"


def check(net):
    network(net)
    reflector = Cluster(net, 1, group("edges", "client", "ipv6-flowspec", EDGES))
    source, client = (Gobgp(net, n, [reflector.address], ["ipv6-flowspec"]) for n in (1, 2))
    reflector.settle()
    assert until(lambda: source.sessions() and client.sessions(), 30)
    source(f"global rib -a ipv6-flowspec add match destination {PREFIX} {0 if CONTROL else 4} then discard")

    def held():
        return re.findall(r"destination: ([0-9a-f:]+/\d+)", client("global rib -a ipv6-flowspec"))

    assert until(held, 10)
    return [f"the client discards traffic to {it}, and not to {PREFIX}" for it in held() if it != PREFIX]


needs("gobgpd", "gobgp")
main(check, 90)
