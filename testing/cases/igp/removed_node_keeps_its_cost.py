#!/usr/bin/env python3
"""With `igp.kernel_table`, the metric of a node that was removed from the cluster decides best paths for good.

BIRD's OSPF runs on the nodes. One has a link of its own to the first PE (0, against 40), and the second PE is at 20.
That node is removed, and the node that computes the costs is then drained. The lowest metrics on any node are 40 and 20,
so the client should have the second PE (K10, P3). CONTROL=1 leaves that link out.
"""

import time

from connectors_lib import NODES, Ospf, until
from speakers import say
from wiring import CONTROL, main


def check(net):
    links = {(node, "core"): 10 for node in NODES}
    own = {} if CONTROL else {("n2", "e1"): 10}
    igp = Ospf(net, {**links, **own, ("core", "e1"): 40, ("core", "e2"): 20})
    assert until(lambda: igp.exit() == ("e2" if CONTROL else "e1"), 20)
    status, text = net.stratus("n0", "node", "remove", "n2", "--force", seconds=60)
    assert status == 0, text
    net.nodes["n2"].kill()
    time.sleep(3)
    igp.report("after the removal")
    writer = igp.shown("e1")["computed_by"]
    say(net.stratus(writer, "node", "drain", writer, "--force", seconds=30))
    is_right = until(lambda: igp.exit() == "e2", 40)
    igp.report(f"with {igp.shown('e1')['computed_by']} in place of {writer}")
    return ["the client keeps the PE that only the removed node was near"] * (not is_right)


main(check, seconds=170)
