#!/usr/bin/env python3
"""A hand-over to separate machines takes --force. The way back leads to ports that have carried the sessions, and takes none.

Promises: U4, P7."""

import time

from speakers import V4
from two_clusters import Pair, connect
from wiring import ended, main


def check(net):
    pair = Pair(net, "apart")
    pair.start()
    peers, since = [connect(net, f"198.19.0.{n}", [V4]) for n in (1, 2)], time.monotonic()
    pair.vouches_for_ports = False
    if "--force" not in "".join(pair.hand_over()):
        return ["the sessions went to untried ports unforced"]
    found = pair.hand_over(words=["--force"])
    pair.new.kill()
    pair.new.start()
    pair.new.settle()
    return found + pair.hand_over() + ended(peers, since)


main(check)
