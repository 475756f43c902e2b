#!/usr/bin/env python3
"""A peer with `vpls_block_in_key` loses its first label block when it withdraws a second.

Such a peer treats each block as a route of its own. It announces one, adds a second, and takes the second back. All clients lose the
site, while the peer still advertises the first block.

Promises: F8, B2, B3.

CONTROL=1 withdraws the first block instead.
"""

from families import *

FIRST, SECOND = (struct.pack("!H", 17) + rd(1) + struct.pack("!HHH", 1, 1, 8) + stack(it) for it in (1000, 2000))


def check(lab):
    assert settle(lab)
    peer, client = Router("198.19.0.1", [VPLS]), Router("198.19.0.2", [VPLS])
    for block in (FIRST, SECOND):
        peer.announce(VPLS, block, targets(1))
    assert wait_for(lambda: client.held(VPLS) == [SECOND], 10)
    peer.withdraw(VPLS, FIRST if CONTROL else SECOND)
    time.sleep(2)
    return [] if wait_for(lambda: client.held(VPLS), 5) else ["the client lacks the site, although one block was never withdrawn"]


run_lab(check, config(offer(VPLS), rest='[[peer]]\naddress = "198.19.0.1"\ngroup = "clients"\nvpls_block_in_key = true\n'), seconds=60)
