#!/usr/bin/env python3
"""A cluster of one is grown to three. Later n0 gets back its disk from before, has the others' entries headed `[[cluster.node]]` in its file, and
starts while cut off from the others. "No one node can found a rival cluster, whichever of this cluster's past files or disks it starts with"
(docs/guarantees.md). Its file has three entries, and is refused.

With `named` they are headed `[node.n1]` and `[node.n2]`, as groups and policies are. CONTROL=1 leaves the mistake out."""

from machines import *


def check(site):
    site.install(0, site.text([0]))
    site.start(0)
    assert site.settle(0, whole=False)
    time.sleep(0.5)
    site.kill(0)
    shutil.copy(site.path(0, "data/state"), site.path(0, "copy"))
    site.found([0, 1, 2])
    site.kill(0)
    shutil.copy(site.path(0, "copy"), site.path(0, "data/state"))
    heading = "[[node]]" if os.environ.get("CONTROL") else "[node.n{}]" if "named" in sys.argv else "[[cluster.node]]"
    site.install(0, site.text([0]) + "".join(node_entry(i).replace("[[node]]", heading.format(i)) for i in (1, 2)))
    rules = "table inet cut { chain i { type filter hook input priority 0; ip saddr { 192.0.2.11, 192.0.2.12 } drop; }; }\n"
    assert not site.lab.on(0, "nft", "-f", site.file("cut.nft", rules)).returncode
    site.start(0)
    time.sleep(8)
    for i in 0, 1:
        site.tell(i, "show", "cluster", seconds=5)
    return ["two clusters serve one address"] * bool(site.cluster(0) and site.cluster(1))


on_site(check)
