#!/usr/bin/env python3
"""`upgrade force --force` wakes a shadow although the other cluster serves, and that one's sessions end.

It takes `any LAYOUT`. The command must be refused, and succeed as soon as the other cluster is gone.

Promises: B5, U10."""

import time

from two_clusters import LAYOUT, Pair, connect, failed
from wiring import ended, main


def check(net):
    pair = Pair(net, LAYOUT)
    pair.start()
    peers = [connect(net, f"198.19.0.{n}", hold=9) for n in range(1, 13)]

    def force():
        return net.stratus(pair.new.hosts[0], "upgrade", "force", "--to", pair.new.file, "--node", "n0", "--force")

    since, (status, text) = time.monotonic(), force()
    time.sleep(3)
    found = ended(peers, since) + failed(it_is_not_refused=status and "another cluster serves" in text)
    pair.old.kill()
    return found or failed(it_is_refused_after_the_other_has_gone=not force()[0] and pair.new.speaks())


main(check)
