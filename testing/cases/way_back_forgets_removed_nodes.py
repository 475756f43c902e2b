#!/usr/bin/env python3
"""Both first nodes have been replaced under new names. The cluster goes back to the earlier release, makes one change, and is upgraded again. Then the two
old machines boot with empty disks and their first file. No link is cut. "The members go on calling the addresses of the last 64 removed nodes [...] so that
those found no cluster if they come back with old or empty disks" (docs/deployment.md).

OLD_STRATUS names the earlier program. CONTROL=1 makes the same restarts and the same change with the newest."""

from machines import *

OLD = STRATUS if os.environ.get("CONTROL") else os.environ.get("OLD_STRATUS") or sys.exit(2)


def switch(site, program):
    time.sleep(1)
    site.kill(2, 3, 4)
    site.start(2, 3, 4, program=program)
    assert not site.do(2, "wait", "--redundant", program=program, seconds=40)[0]


def check(site):
    site.found([0, 1])
    for count in 3, 4, 5:
        assert not site.do(0, "config", "apply", "--force", site.file("mine.toml", site.text(range(count))))[0]
        site.install(count - 1, site.text(range(5)))
        site.start(count - 1)
        assert site.settle(count - 1)
    for i in 0, 1:
        assert site.settle(2) and not site.do(2, "node", "remove", f"n{i}")[0]
        site.kill(i)
        site.wipe(i)
    for i in 2, 3, 4:
        site.install(i, site.text([2, 3, 4]))
    switch(site, OLD)
    assert not site.do(2, "peer", "disable", "198.18.1.7", program=OLD)[0]
    switch(site, STRATUS)
    client = Speaker("198.19.0.1")
    site.start(0, 1)
    time.sleep(12)
    site.tell(0, "show", "cluster")
    return ["two clusters serve one address"] * bool(site.cluster(0) and site.cluster(2)) + [f"the client's session ended: {client.ended}"] * bool(client.ended)


on_site(check, nodes=5)
