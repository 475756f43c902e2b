#!/usr/bin/env python3
"""One `config apply` takes a cluster from five nodes to two, and disables a peer. The disks of the two that stay take nothing just then. If the
command succeeds, the three others are wiped, as removed machines are. Then the power fails. The cluster "forms again by itself, with the last
configuration that it confirmed" (docs/guarantees.md).

CONTROL=1 leaves the disks alone."""

from machines import *

BAD = "198.18.1.7"


def check(site):
    site.found(range(5))
    time.sleep(0.5)
    blocks = [site.path(i, "data/state.new") for i in (0, 1) if not os.environ.get("CONTROL")]
    for it in blocks:
        os.mkdir(it)
    draft = site.file("mine.toml", site.text([0, 1]).replace("[router]", f'[router]\ndisabled_peers = ["{BAD}"]'))
    status, answer = site.tell(0, "config", "apply", "--force", "--remove-nodes", draft)
    if status:
        assert blocks and "nothing was changed" in answer
        return ["a refused change is in force"] * (BAD in site.do(0, "config", "show")[1])
    site.kill(*range(5))
    for it in blocks:
        os.rmdir(it)
    site.start(0, 1)
    if not site.settle(0, 15, whole=False):
        return ["the two that stay form no cluster"]
    return ["the confirmed change is on no disk of the cluster"] * (BAD not in site.do(0, "config", "show")[1])


on_site(check, nodes=5)
