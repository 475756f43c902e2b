#!/usr/bin/env python3
"""The three nodes of a cluster move to new machines with new addresses, one by one: `node remove`, and `node add` under the same name. The old
machines then boot with empty disks and the file that they always had. No link is cut. "The members go on calling the addresses of the last 64
removed nodes [...] so that those found no cluster if they come back with old or empty disks" (docs/deployment.md).

CONTROL=1 gives the new machines new names."""

from machines import *


def check(site):
    site.found([0, 1, 2])
    entries = {i: node_entry(i) for i in range(3)}
    for old in range(3):
        new, asked = old + 3, 2 if old < 2 else 3
        name = f"n{new if os.environ.get('CONTROL') else old}"
        assert not site.tell(asked, "node", "remove", f"n{old}")[0]
        site.kill(old)
        site.wipe(old)
        assert site.settle(asked) and not site.tell(asked, "node", "add", name, f"192.0.2.{10 + new}:7179")[0]
        del entries[old]
        entries[new] = node_entry(new, name)
        site.install(new, site.head + "".join(entries.values()))
        site.start(new, name=name)
        assert site.settle(new)
    client = Speaker("198.19.0.1")
    site.start(0, 1, 2)
    time.sleep(14)
    for i in 3, 0:
        site.tell(i, "show", "cluster")
    views = [site.cluster(i) for i in (0, 3)]
    is_split = all(views) and views[0]["config_version"] != views[1]["config_version"]
    return ["two clusters serve one address"] * is_split + [f"the client's session ended: {client.ended}"] * bool(client.ended)


on_site(check, nodes=6)
