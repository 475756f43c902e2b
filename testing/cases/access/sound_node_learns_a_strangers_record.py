#!/usr/bin/env python3
"""All five nodes are restored from a backup, to be rid of later changes. n3 is then off, and so misses a change that the other four confirm. After a loss
of power n4 has its disk from before the restore, and n2 boots 6 s after the rest. Three disks of five have the change. A record "from before a fresh start or a
restore [...] is set aside and kept if half of the disks have another history" (docs/guarantees.md). CONTROL=1 has n3 running for the change.
"""

from machines import *

BAD = "198.18.1.7"
IS_CONTROL = bool(os.environ.get("CONTROL"))


def read(site, i):
    return open(site.path(i, "data/state"), "rb").read()


def put(site, i, disk):
    site.wipe(i)
    os.mkdir(site.path(i, "data"))
    with open(site.path(i, "data/state"), "wb") as file:
        file.write(disk)


def verdict(site):
    if not site.settle(0, 25, whole=False):
        print(*site.lab.log("WARN founding.*m0.log")[-1:])
        return ["n0 is in no cluster"]
    time.sleep(2)
    print(*site.lab.log("aside"), sep="\n")
    site.tell(0, "show", "cluster")
    return ["one disk has outranked the sound ones: the confirmed change is not in force"] * (BAD not in site.do(0, "config", "show")[1])


def check(site):
    everybody = range(5)
    site.found(everybody)
    time.sleep(1)
    backup = shutil.copy(site.path(0, "data/state"), site.path(0, "backup"))
    for last in 20, 21:
        site.kill(*everybody)
        site.start(*everybody)
        assert site.settle(0) and not site.do(0, "peer", "disable", f"198.18.1.{last}")[0]
        time.sleep(1)
    site.kill(*everybody)
    disk = read(site, 4)
    assert not site.create(0, "--from", backup, "--discard-newer")[0]
    site.give_id(*everybody)
    site.start(*everybody)
    assert site.settle(0)
    IS_CONTROL or site.kill(3)
    assert site.settle(0, whole=IS_CONTROL) and not site.do(0, "peer", "disable", BAD)[0]
    time.sleep(1)
    site.kill(*everybody)
    put(site, 4, disk)
    site.start(0, 1, 3, 4)
    time.sleep(6)
    site.start(2)
    return verdict(site)


on_site(check, nodes=5)
