#!/usr/bin/env python3
"""A cluster of one serves a client, and is to grow. One new machine is started too early, with an empty disk and the new file, and still has the earlier
package. It is in no cluster. "New nodes that are started too early wait", and one that is too far behind "stays out" (docs/deployment.md).

OLD_STRATUS names the earlier program. CONTROL=1 gives the new machine the newest."""

from machines import *

OLD = STRATUS if os.environ.get("CONTROL") else os.environ.get("OLD_STRATUS") or sys.exit(2)


def check(site):
    site.install(0, site.text([0]))
    site.start(0)
    assert site.settle(0, whole=False)
    client = Speaker("198.19.0.1")
    site.install(1, site.text(range(3)))
    site.start(1, program=OLD)
    time.sleep(12)
    is_down = site.tell(0, "show", "cluster")[0]
    print(*site.lab.log("WARN.*m0.log")[-3:], sep="\n")
    return ["the cluster of one no longer serves"] * bool(is_down) + [f"the client's session ended: {client.ended}"] * bool(client.ended)


on_site(check)
