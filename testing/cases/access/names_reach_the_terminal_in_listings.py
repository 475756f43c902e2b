#!/usr/bin/env python3
"""`show route --refused` prints the control characters of a policy's or a term's name as they are. What peers send is escaped.

Promise: as bug 1460, which is listed as mended, and whose file admits this.
Cause: `harmless` (stratus/src/cli/client.rs) cleans only the answers that are printed whole.
CONTROL=1: the name is plain."""

from disks import *

NAME = "t" if CONTROL else "t\\r\\u001b[2K"


def check(net):
    plant = Plant(net)
    plant.head = plant.head.replace('role = "client"', 'role = "client"\nimport = "in"')
    plant.found([0, 1, 2], f'[policy.in]\nterm = [{{ name = "{NAME}", then.action = "reject" }}]\n')
    peer = plant.connect("198.19.0.1")
    peer.send(peer.announcement([route(V4, "16.0.0.0/24")]))
    listing = lambda: plant.do(0, "show", "route", "--refused")[1]
    assert wait_for(lambda: "16.0.0.0/24" in listing(), 10)
    return [f"the listing has an escape sequence from the file: {listing()!r}"] * ("\x1b" in listing())


main(check)
