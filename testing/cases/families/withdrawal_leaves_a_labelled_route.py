#!/usr/bin/env python3
"""With `ambiguous_labels = "stack"`, two kinds of withdrawal are read as another prefix, and the route stays at the clients.

- The stack's first label is 524288, which is 0x800000 on the wire, and the withdrawal repeats the stack.
- The route has one label, and the withdrawal has it without the bottom-of-stack bit. RFC 8277 section 2.4 says to ignore that field.

CONTROL=1: the first label is 524287, and the second withdrawal has the bit."""

from families import *


def check(lab):
    assert settle(lab)
    pe, client, found = Router("198.19.0.1", [LU6, VPN6]), Router("198.19.1.1", [LU6, VPN6], labels=6), []
    two, one = stack(524288 - CONTROL, 100), (100 << 4 | CONTROL).to_bytes(3, "big")
    for name, family, prefix, distinguisher, announced, withdrawn in (
        ("a stack in labelled unicast", LU6, "2001:db8:3::/48", b"", two, two),
        ("a stack in a VPN", VPN6, "2001:db8:3::/48", rd(1), two, two),
        ("one label", LU6, "2001:db8:1::/48", b"", stack(100), one),
    ):
        route = labelled(prefix, announced, distinguisher)
        pe.announce(family, route, targets(1))
        assert wait_for(lambda family=family, route=route: client.paths(family, route), 10)
        pe.withdraw(family, labelled(prefix, withdrawn, distinguisher))
        found += [f"the route with {name} outlived its withdrawal"] * (not wait_for(lambda family=family, route=route: not client.paths(family, route), 5))
    return found


run_lab(check, config(offer(LU6, VPN6) + 'ambiguous_labels = "stack"'), 1)
