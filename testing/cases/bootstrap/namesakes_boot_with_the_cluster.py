#!/usr/bin/env python3
"""The three nodes of a cluster have moved to new machines under the same names, and the old machines have been wiped. The power fails, and all six boot.
No link is cut. The members call the old addresses "so that those found no cluster if they come back with old or empty disks" (docs/deployment.md), and a node
founds none if one that it refuses "serves or has a newer configuration" (docs/guarantees.md).

CONTROL=1 gives the new machines new names."""

from machines import *


def check(site):
    site.found([0, 1, 2])
    entries, names = {i: node_entry(i) for i in range(3)}, {}
    for old in range(3):
        new, asked = old + 3, 2 if old < 2 else 3
        name = names[new] = f"n{new if os.environ.get('CONTROL') else old}"
        assert not site.do(asked, "node", "remove", f"n{old}")[0]
        site.kill(old)
        site.wipe(old)
        assert site.settle(asked) and not site.do(asked, "node", "add", name, f"192.0.2.{10 + new}:7179")[0]
        del entries[old]
        entries[new] = node_entry(new, name)
        site.install(new, site.head + "".join(entries.values()))
        site.start(new, name=name)
        assert site.settle(new)
    time.sleep(1)
    site.kill(3, 4, 5)
    for i in 3, 4, 5:
        site.start(i, name=names[i])
    site.start(0, 1, 2)
    time.sleep(20)
    for i in 3, 0:
        site.tell(i, "show", "cluster")
    views = [site.cluster(i) for i in (0, 3)]
    return ["two clusters serve one address"] * bool(all(views) and views[0]["config_version"] != views[1]["config_version"])


on_site(check, nodes=6)
