#!/usr/bin/env python3
"""A mistake under [router] keeps a node from starting, though it has a saved configuration and a flawless [cluster].

The operator drafts the reflector's CLUSTER_ID in the installed file, and types `cluster id = "192.0.2.1"` (as BIRD spells it) for
`cluster_id`. Then power fails. That node exits with "the cluster's `id` is mistyped, or is there twice", and so no cluster of three forms.
`config::identity_of` takes any line whose first word is `cluster` for part of [cluster], whatever heading it is under.
LINE sets another line, such as `cluster.id = "192.0.2.1"`.

Promises: C2, an error elsewhere in the file does not stop a node that has a saved configuration; O11.

CONTROL=1 types `cluster-id`, which is just as wrong."""

from disks import *

LINE = 'cluster-id = "192.0.2.1"' if CONTROL else os.environ.get("LINE", 'cluster id = "192.0.2.1"')


def check(net):
    plant = Plant(net)
    plant.found([0, 1, 2])
    plant.install(0, plant.installed(0).replace("[router]\n", f"[router]\n{LINE}\n"))
    assert plant.tell(0, "config", "check", plant.path(0, "stratus.toml"))[0]
    plant.kill(0, 1, 2)
    plant.start(0, 1, 2)
    if plant.settle(1, 20, whole=False):
        return []
    plant.tell(1, "show", "cluster")
    return [f"no cluster has formed (n0 runs: {plant.runs(0)}): {net.log('cannot tell')[-1:]}"]


wiring.main(check)
